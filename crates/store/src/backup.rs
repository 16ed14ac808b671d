//! Answers a backup's [queries](runnel_model::backup) from one checkpoint.
//!
//! A backup must not leave out what dies while it runs. So a running store keeps the checkpoint's view of the index, and neither
//! reclaims nor erases the segments that it lists. Segments that are written later are reclaimed as usual.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use prost::Message;
use runnel_model::backup::{
    BackupRead, MAX_RANGES, MessageRange, Messages, Page, Query, Stop, StoredChannel, Wanted,
};
use runnel_model::channel::{Key, Record};
use runnel_model::ids::{SpaceId, TopicId};
use runnel_model::storage::REPAIR_BATCH;
use runnel_model::summary::Summary;
use runnel_proto::Position;
use runnel_proto::limits::{MAX_NAME_BYTES, PAGE_BYTES};

use crate::catalog::Catalog;
use crate::error::{Error, Fault};
use crate::keys::{self, IndexKey};
use crate::ledger::View;
use crate::parts::Parts;
use crate::read::Finder;

/// A page that has anything ends after this long, so that other reads get their turns.
const PAGE_TIME: Duration = Duration::from_millis(20);
/// The clock is read once for so many messages.
const MESSAGES_PER_CLOCK_READING: u64 = 16;

/// On a nearly full disk, a backup may keep replaced tables of up to the reserve divided by this.
const RESERVE_DIVISOR: u64 = 16;

/// The checkpoint that is kept for a backup.
#[derive(Default)]
pub struct BackupPin(Mutex<Pinned>);

#[derive(Default)]
struct Pinned {
    backup: Option<u64>,
    view: Option<View>,
    /// The catalog as of reclaiming's first step after the checkpoint.
    kept_segments: Option<Arc<Catalog>>,
}

impl BackupPin {
    /// Call when a checkpoint has been stored, with its [`backup`](runnel_model::storage::Checkpoint::backup).
    pub fn follow(&self, backup: Option<u64>, parts: &Parts) {
        let mut pinned = self.0.lock();
        if pinned.backup != backup {
            let view = backup.map(|_| parts.ledger.view());
            // Dropping a view may delete files, which must not happen under the lock.
            let _old = std::mem::replace(&mut *pinned, Pinned { backup, view, kept_segments: None });
            drop(pinned);
        }
    }

    /// Fails the backup if its checkpoint keeps tables that the index has replaced, and that take room worth having. Its id stays,
    /// so that no later checkpoint takes this one's place.
    pub fn give_up_room(&self, parts: &Parts) {
        let Some(mut kept) = self.0.lock().view.as_ref().map(|view| view.index.hold_files()) else { return };
        let present = parts.ledger.view().index.hold_files();
        kept.retain(|number, _| !present.contains_key(number));
        if kept.values().map(|file| file.bytes).sum::<u64>() > parts.options.reserve_bytes() / RESERVE_DIVISOR
        {
            let _old = self.0.lock().view.take();
        }
    }

    pub fn is_held(&self) -> bool {
        self.0.lock().view.is_some()
    }

    /// A catalog of the segments that the backup may need. Call before each step of reclaiming. The checkpoint's own would
    /// not do, because the step that was under way then may have moved messages to a newer segment.
    pub fn segments_to_keep(&self, parts: &Parts) -> Option<Arc<Catalog>> {
        let pinned = &mut *self.0.lock();
        pinned.view.as_ref()?;
        Some(pinned.kept_segments.get_or_insert_with(|| parts.ledger.view().catalog).clone())
    }

    fn view_of(&self, backup: u64) -> Option<View> {
        let pinned = self.0.lock();
        pinned.view.clone().filter(|_| pinned.backup == Some(backup))
    }
}

/// Gives an encoded [`Page`], or `None` if the checkpoint is not kept or the query is malformed.
pub fn read(parts: &Arc<Parts>, read: BackupRead) -> Result<Option<Bytes>, Fault> {
    let view = parts.backup_pin.view_of(read.backup);
    let reader = view.and_then(|view| SpaceReader::new(parts.clone(), view, read.space));
    match (reader, Query::decode(read.query)) {
        (Some(reader), Ok(Query { wanted: Some(wanted) })) if is_within_limits(&wanted) => {
            Ok(Some(reader.page(&wanted)?.encode_to_vec().into()))
        }
        _ => Ok(None),
    }
}

fn is_within_limits(wanted: &Wanted) -> bool {
    let ranges = match wanted {
        Wanted::Summary(_) => &[],
        Wanted::ChannelsAfter(range) => std::slice::from_ref(range),
        Wanted::Messages(list) => &list.ranges,
    };
    ranges.len() <= MAX_RANGES && ranges.iter().all(|range| range.name.len() <= MAX_NAME_BYTES)
}

fn to_error(fault: Fault) -> Error {
    match fault {
        Fault::Disk(error) => error,
        Fault::Space(_, why) => Error::Damaged(why),
        Fault::Checksum | Fault::BadSector => Error::Damaged("a message can't be read".into()),
    }
}

/// One checkpoint of one space.
pub struct SpaceReader {
    parts: Arc<Parts>,
    view: View,
    space: SpaceId,
    /// The checkpoint's summary.
    pub summary: Arc<Summary>,
}

impl SpaceReader {
    pub(crate) fn new(parts: Arc<Parts>, view: View, space: SpaceId) -> Option<SpaceReader> {
        let summary = view.catalog.summaries.get(&space)?.clone();
        Some(SpaceReader { parts, view, space, summary })
    }

    /// Answers a query.
    pub fn read(&self, wanted: &Wanted) -> Result<Page, Error> {
        (self.parts.options.give_way)();
        self.page(wanted).map_err(to_error)
    }

    /// Like [`Wanted::ChannelsAfter`], but the list ends with that channel's topic.
    pub fn channels_of_topic(&self, after: Key) -> Result<Page, Error> {
        self.channels_after(after, after.topic).map_err(to_error)
    }

    /// A name's settled record, unless that can't be read.
    pub fn record(&self, key: Key) -> Option<Record> {
        crate::read::record(&self.view, self.space, key).ok()?
    }

    fn page(&self, wanted: &Wanted) -> Result<Page, Fault> {
        match wanted {
            Wanted::Summary(offset) => Ok(self.summary_from(*offset as usize)),
            Wanted::ChannelsAfter(channel) => self.channels_after(channel.key(), TopicId(u32::MAX)),
            Wanted::Messages(list) => self.messages(&list.ranges),
        }
    }

    fn now(&self) -> Duration {
        (self.parts.options.clock)()
    }

    fn malformed_record(&self) -> Fault {
        Fault::Space(self.space, "a record is malformed".into())
    }

    fn summary_from(&self, offset: usize) -> Page {
        let bytes = Bytes::from(self.summary.encode_to_vec());
        let end = offset.saturating_add(PAGE_BYTES).min(bytes.len());
        Page { summary: bytes.slice(offset.min(end)..end), is_last: end == bytes.len(), ..Page::default() }
    }

    fn channels_after(&self, after: Key, last_topic: TopicId) -> Result<Page, Fault> {
        let keyspace = self.view.catalog.keyspace(self.space);
        let start = [IndexKey::Record(keyspace, after).to_vec(), vec![0]].concat();
        let (mut page, mut bytes, due) = (Page::default(), 0, self.now() + PAGE_TIME);
        for entry in self.view.index.range(start..keys::records(keyspace).end) {
            let (key, value) = entry?;
            let Ok(IndexKey::Record(_, key)) = IndexKey::decode(&key) else {
                return Err(Error::malformed("key").into());
            };
            if key.topic > last_topic {
                break;
            }
            if !self.summary.owns(key) {
                continue;
            }
            let settled = self.summary.record(key.topic, &value).map_err(|_| self.malformed_record())?;
            if settled.is_vacant() {
                continue;
            }
            let (mut stored, mut record) =
                (Record::decode(&value).map_err(|_| self.malformed_record())?, Vec::new());
            stored.clear_tail();
            stored.drop_dead_extents(&settled);
            stored.encode(&mut record);
            let retained = MessageRange {
                topic: key.topic.0,
                name: Bytes::copy_from_slice(key.name),
                life: settled.life,
                first: settled.first_local(),
                last: settled.last,
            };
            let channel = StoredChannel { retained, record: record.into() };
            bytes += channel.encoded_len();
            page.channels.push(channel);
            if bytes >= PAGE_BYTES || self.now() >= due {
                return Ok(page);
            }
        }
        Ok(Page { is_last: true, ..page })
    }

    /// A page stops before a damaged message. The search goes on a little, so that those nearby are repaired in the same pass.
    fn messages(&self, ranges: &[MessageRange]) -> Result<Page, Fault> {
        let (parts, index) = (&*self.parts, &*self.view.index);
        let (mut page, mut room, mut now) = (Page::default(), PAGE_BYTES, self.now());
        let (due, mut beyond_damage) = (now + PAGE_TIME, 0);
        let is_over = |page: &Page, beyond_damage| page.stop() == Stop::Gone || beyond_damage >= REPAIR_BATCH;
        for range in ranges {
            let record =
                self.view.stored_record(self.space, range.key())?.filter(|_| self.summary.owns(range.key()));
            let record =
                Record::decode(record.as_deref().unwrap_or_default()).map_err(|_| self.malformed_record())?;
            if record.life != range.life
                || range.last > record.last
                || !(1..=range.last).contains(&range.first)
            {
                page.set_stop(if page.stop() == Stop::Damaged { Stop::Damaged } else { Stop::Gone });
                break;
            }
            let tail = Vec::from_iter(record.tail());
            let (mut finder, mut bytes, mut count) =
                (Finder::new(&self.view.catalog, self.space, range.key(), &tail), Vec::new(), 0);
            for position in (range.first..=range.last).map(|seq| Position::new(range.life, seq)) {
                finder.plan(parts, index, position, range.last, (room - bytes.len()) as u64)?;
                match finder.find_planned(parts, index, position, now)?.as_ref().map(|it| it.stored()) {
                    _ if page.stop() == Stop::Damaged => beyond_damage += 1,
                    None => page.set_stop(Stop::Gone),
                    Some(message) if message.is_tombstone() => page.set_stop(Stop::Damaged),
                    Some(message) => {
                        Messages::put(&mut bytes, message.time, message.content());
                        count += 1;
                    }
                }
                if count % MESSAGES_PER_CLOCK_READING == 1 || beyond_damage > 0 {
                    now = self.now();
                }
                if is_over(&page, beyond_damage) || bytes.len() >= room || now >= due {
                    break;
                }
            }
            room = room.saturating_sub(bytes.len());
            page.messages.extend((count > 0).then(|| Messages { count, bytes: bytes.into() }));
            if is_over(&page, beyond_damage) || room == 0 || now >= due {
                break;
            }
        }
        Ok(page)
    }
}
