//! The store's part in repairing single messages. The broker's is `replica/message_repair.rs`.
//!
//! 1. A reader that can't get a message intact notes it among the [`Suspects`], and the broker is told.
//! 2. The broker's next [`Repair`] job gives each suspect a tombstone in the index. That means only "missing here".
//! 3. The same job lists the tombstones. The broker passes them to the shard's nodes, and each runs [`find_copies`].
//! 4. A copy that comes back goes into a kept segment. One commit writes its moved entry and removes its tombstone.
//!
//! The damaged bytes stay until then, since a read that has failed may yet succeed. Reclaiming never writes a tombstone
//! and moves only intact messages, so it can run beside a repair without undoing it.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use parking_lot::Mutex;
use runnel_model::channel::{Key, Record};
use runnel_model::ids::{LogTime, SpaceId, TopicId};
use runnel_model::message::Stored;
use runnel_model::storage::{
    Copies, Done, FindCopies, Positioned, REPAIR_BATCH, Remainder, Repair, Repaired,
};
use runnel_proto::Position;
use runnel_proto::limits::MAX_NAME_BYTES;

use crate::catalog::Catalog;
use crate::contents::{Item, Label};
use crate::error::{Error, Fault};
use crate::index::Snapshot;
use crate::kept::{Haul, Kept};
use crate::keys::{self, IndexKey, Writes};
use crate::ledger::View;
use crate::parts::Parts;
use crate::read::{self, Finder, Verified};

/// The most suspects of one space that are remembered. Reads, reclaiming and the scrub find the others again.
const MAX_SUSPECTS: usize = 1 << 16;

/// Messages that could not be read intact, and have no tombstone in the index yet.
#[derive(Default)]
pub struct Suspects(Mutex<SuspectTable>);

#[derive(Default)]
struct SuspectTable {
    tombstones: BTreeMap<SpaceId, BTreeMap<Position, Verified>>,
    unannounced: BTreeSet<SpaceId>,
    /// By space, and by the last entry of the checkpoint that held them.
    doubts: BTreeMap<(SpaceId, u64), BTreeMap<Position, Verified>>,
}

impl Suspects {
    pub fn note(&self, space: SpaceId, position: Position, tombstone: Verified) {
        let table = &mut *self.0.lock();
        table.unannounced.insert(space);
        let suspects = table.tombstones.entry(space).or_default();
        if suspects.len() < MAX_SUSPECTS {
            suspects.insert(position, tombstone);
        }
    }

    /// Notes a message that the checkpoint of `view` holds, and that lies nowhere. If that checkpoint came by a transfer,
    /// this need not be damage: the sender left out what had died, and the log of that death follows.
    pub fn doubt(&self, view: &View, space: SpaceId, position: Position, tombstone: Verified) {
        let table = &mut *self.0.lock();
        let doubts = table.doubts.entry((space, view.catalog.summaries[&space].index)).or_default();
        if doubts.len() < MAX_SUSPECTS {
            doubts.insert(position, tombstone);
        }
    }

    /// Makes suspects of the doubted messages that a later checkpoint still holds, and forgets those that it does not.
    pub fn settle_doubts(&self, view: &View) {
        let has_moved_on = |&(space, index): &(SpaceId, u64), _: &mut _| {
            view.catalog.summaries.get(&space).is_none_or(|summary| summary.index > index)
        };
        let due = Vec::from_iter(self.0.lock().doubts.extract_if(.., has_moved_on));
        for ((space, _), doubts) in due {
            for (position, tombstone) in doubts {
                // The repair meets a fault again, and reports it.
                if let Ok(Standing::Held(_)) | Err(_) =
                    standing(view, space, tombstone.tombstone_key(), position)
                {
                    self.note(space, position, tombstone);
                }
            }
        }
    }

    /// Tells the broker of the spaces in which suspects have been noted since the last call.
    pub fn announce(&self, done: &mut Vec<Done>) {
        done.extend(std::mem::take(&mut self.0.lock().unannounced).into_iter().map(Done::DamagedMessages));
    }

    /// Forgets the suspects of the spaces that have been given up.
    pub fn expire(&self, catalog: &Catalog) {
        self.0.lock().tombstones.retain(|&space, _| !catalog.is_retired(space));
    }

    fn of(&self, space: SpaceId) -> BTreeMap<Position, Verified> {
        self.0.lock().tombstones.get(&space).cloned().unwrap_or_default()
    }

    fn forget(&self, space: SpaceId, positions: &[Position]) {
        if let Some(suspects) = self.0.lock().tombstones.get_mut(&space) {
            positions.iter().for_each(|position| _ = suspects.remove(position));
        }
    }
}

/// What a space's last checkpoint says of a message.
enum Standing {
    /// With its channel's record.
    Held(Box<Record>),
    Gone,
    /// The checkpoint is from before it was sent.
    Unsaved,
}

fn standing(view: &View, space: SpaceId, key: Key, position: Position) -> Result<Standing, Fault> {
    let (Some(summary), Some(record)) = (view.catalog.summaries.get(&space), read::record(view, space, key)?)
    else {
        return Ok(Standing::Unsaved);
    };
    let is_unsaved =
        position.life > summary.lives || position.life == record.life && position.seq > record.last;
    Ok(match record.keeps_locally(position) {
        true => Standing::Held(Box::new(record)),
        false if is_unsaved => Standing::Unsaved,
        false => Standing::Gone,
    })
}

/// The tombstone that the index has for a message.
pub fn tombstone(index: &dyn Snapshot, home: SpaceId, at: Position) -> Result<Option<Verified>, Error> {
    index.get(&IndexKey::Tombstone(home, at).to_vec())?.map(|bytes| decode_tombstone(&bytes)).transpose()
}

pub fn decode_tombstone(bytes: &[u8]) -> Result<Verified, Error> {
    Verified::check_tombstone(Bytes::copy_from_slice(bytes)).ok_or_else(|| Error::malformed("tombstone"))
}

/// See [`Repair`].
pub fn repair(parts: &Parts, kept: &Kept, job: &Repair) -> Result<Repaired, Fault> {
    let mut result = Repaired::default();
    // A pass over the tombstones must see all that there are, so none is added once it has begun.
    if job.after == Position::START {
        add_tombstones(parts, job.space, &mut result)?;
    }
    store_copies(parts, kept, job, &mut result)?;
    list_tombstones(parts, job, &mut result)?;
    Ok(result)
}

/// Whether a repair may write so much. It may use most of the reserve, since a full disk is emptied by reading.
fn has_room(parts: &Parts, bytes: usize) -> Result<bool, Error> {
    Ok(parts.disk.free_bytes()? >= 2 * bytes as u64 + parts.options.reserve_bytes() / 8)
}

fn add_tombstones(parts: &Parts, space: SpaceId, result: &mut Repaired) -> Result<(), Fault> {
    let (view, mut writes) = (parts.ledger.view(), Writes::default());
    let (mut judged, mut added) = (Vec::new(), Vec::new());
    for (position, suspect) in parts.suspects.of(space) {
        let home = view.catalog.home(space, position.life);
        match standing(&view, space, suspect.tombstone_key(), position)? {
            Standing::Unsaved => {
                result.awaits_checkpoint = true;
                continue;
            }
            Standing::Held(_) if tombstone(&*view.index, home, position)?.is_none() => {
                let bytes = suspect.no_later_than(view.catalog.summaries[&space].time).0;
                writes.put_or_remove(IndexKey::Tombstone(home, position), &bytes);
                added.push((position, suspect));
            }
            Standing::Held(_) | Standing::Gone => {}
        }
        judged.push(position);
    }
    if let Some((position, first)) = added.first() {
        if !has_room(parts, writes.bytes())? {
            result.has_failed_to_store = true;
            return Ok(());
        }
        parts.ledger.commit(writes, |_| {})?;
        let (Key { topic, name }, count) = (first.tombstone_key(), added.len());
        let channel = String::from_utf8_lossy(name);
        tracing::error!(count, topic = topic.0, ?channel, %position, "damaged messages are missing here until a copy is found; this is the first");
    }
    parts.suspects.forget(space, &judged);
    result.added = added.len() as u64;
    Ok(())
}

fn store_copies(parts: &Parts, kept: &Kept, job: &Repair, result: &mut Repaired) -> Result<(), Fault> {
    let (view, space) = (parts.ledger.view(), job.space);
    let (mut haul, mut writes, mut stored) = (Haul::default(), Writes::default(), BTreeMap::new());
    for &Positioned { position, ref bytes } in &job.copies {
        let Some(copy) = Verified::check(bytes.clone()) else { continue };
        let home = view.catalog.home(space, position.life);
        // The copy may be nameless, so the tombstone says whose it is.
        let Some(missing) = tombstone(&*view.index, home, position)? else { continue };
        let key = missing.tombstone_key();
        let is_wanted = copy.stored().matches(key)
            && copy.stored().to_wire(position, bytes).is_ok()
            && !stored.contains_key(&position);
        if is_wanted && let Standing::Held(record) = standing(&view, space, key, position)? {
            let summary = &view.catalog.summaries[&space];
            haul.push(Label::of_copy(space, summary, key.topic, &record, position), position, bytes);
            writes.put_or_remove(IndexKey::Tombstone(home, position), &[]);
            stored.insert(position, missing);
        }
    }
    if stored.is_empty() {
        return Ok(());
    }
    if !has_room(parts, haul.bytes())? {
        result.has_failed_to_store = true;
        return Ok(());
    }
    kept.commit(parts, haul, writes, |_| {})?;
    result.removed += stored.len() as u64;
    // On a disk that fails every read, each repair would otherwise be followed at once by the next.
    let view = parts.ledger.view();
    for (position, missing) in stored {
        let found = Finder::new(&view.catalog, space, missing.tombstone_key(), &[]).find(
            parts,
            &*view.index,
            position,
        )?;
        match found.is_some_and(|it| !it.stored().is_tombstone()) {
            true => result.repaired += 1,
            false => result.has_failed_to_store = true,
        }
    }
    parts.counters.repaired_messages.add(result.repaired as usize);
    Ok(())
}

fn list_tombstones(parts: &Parts, job: &Repair, result: &mut Repaired) -> Result<(), Fault> {
    let (view, space) = (parts.ledger.view(), job.space);
    let (mut writes, mut gone) = (Writes::default(), 0);
    for entry in view.tombstones(space, job.after).take(REPAIR_BATCH) {
        let (position, tombstone) = entry?;
        let home = view.catalog.home(space, position.life);
        if let Standing::Gone = standing(&view, space, tombstone.tombstone_key(), position)? {
            writes.put_or_remove(IndexKey::Tombstone(home, position), &[]);
            gone += 1;
        } else {
            result.tombstones.push(Positioned { position, bytes: tombstone.0 });
        }
        result.last = Some(position);
        result.listed += 1;
    }
    if gone > 0 && has_room(parts, writes.bytes())? {
        parts.ledger.commit(writes, |_| {})?;
        result.removed += gone;
    }
    Ok(())
}

/// See [`FindCopies`]. The tombstones come from the network.
pub fn find_copies(parts: &Parts, job: &FindCopies) -> Result<Copies, Fault> {
    let (view, mut copies, mut bytes) = (parts.ledger.view(), Copies::default(), 0);
    for wanted in job.tombstones.iter().take(REPAIR_BATCH) {
        let Some(tombstone) = Verified::check_tombstone(wanted.bytes.clone()) else { continue };
        let (key, position) = (tombstone.tombstone_key(), wanted.position);
        let remainder = match standing(&view, job.space, key, position)? {
            Standing::Held(_) if bytes >= parts.options.chunk_bytes => Remainder::AskAgain,
            Standing::Held(record) => match own_copy(parts, &view, job.space, key, &record, position)? {
                Ok(copy) => {
                    bytes += copy.0.len();
                    copies.messages.push(Positioned { position, bytes: copy.0 });
                    continue;
                }
                Err(remainder) => remainder,
            },
            Standing::Unsaved if job.has_unsaved_entries => {
                copies.awaits_checkpoint = true;
                Remainder::AskAgain
            }
            Standing::Unsaved | Standing::Gone => Remainder::Absent,
        };
        copies.remainder = copies.remainder.max(remainder);
    }
    Ok(copies)
}

/// A message of a space's last checkpoint, or why that has none intact.
pub fn saved_copy(
    parts: &Parts,
    space: SpaceId,
    key: Key,
    position: Position,
) -> Result<Result<Verified, Remainder>, Fault> {
    let view = parts.ledger.view();
    match standing(&view, space, key, position)? {
        Standing::Held(record) => own_copy(parts, &view, space, key, &record, position),
        Standing::Unsaved | Standing::Gone => Ok(Err(Remainder::Absent)),
    }
}

fn own_copy(
    parts: &Parts,
    view: &View,
    space: SpaceId,
    key: Key,
    record: &Record,
    position: Position,
) -> Result<Result<Verified, Remainder>, Fault> {
    let tail = Vec::from_iter(record.tail());
    let mut finder = Finder::new(&view.catalog, space, key, &tail).of_checkpoint();
    let copy = finder.find(parts, &*view.index, position)?.filter(|it| !it.stored().is_tombstone());
    Ok(copy.ok_or(if finder.has_met_bad_sector() { Remainder::Unreadable } else { Remainder::Absent }))
}

/// What lies where a segment's contents list a message or a block.
pub enum Listed {
    Intact(Verified),
    /// Its bytes are damaged, or are a tombstone that format 5 has stored in its place.
    Spoilt(Spoilt),
    /// Its segment has been reclaimed.
    Gone,
}

/// See [`Listed::Spoilt`].
pub struct Spoilt {
    label: Label,
    item: Item,
    stored_tombstone: Option<Verified>,
}

impl Listed {
    pub fn read(parts: &Parts, label: Label, item: Item) -> Result<Listed, Error> {
        let stored_tombstone = match Verified::read(parts, item.location) {
            Ok(None) => return Ok(Listed::Gone),
            Ok(Some(message)) if !message.stored().is_tombstone() => return Ok(Listed::Intact(message)),
            Ok(tombstone) => tombstone,
            Err(Fault::Disk(error)) => return Err(error),
            Err(_) => None,
        };
        parts.counters.damaged_block_reads.add(item.is_block().into());
        Ok(Listed::Spoilt(Spoilt { label, item, stored_tombstone }))
    }
}

/// Notes those of some spoilt messages as suspects that are still held and have no other place. Says whether their
/// segment must stay for any of them.
pub fn suspect_those_held(parts: &Parts, spoilt: Vec<Spoilt>) -> Result<bool, Fault> {
    let (view, mut must_stay) = (parts.ledger.view(), false);
    let mut nameless = BTreeMap::<(SpaceId, TopicId), BTreeSet<Position>>::new();
    let inherited = spoilt.iter().flat_map(|spoilt| {
        let heirs = view.catalog.heirs_of_piece(&spoilt.label);
        heirs
            .filter(|heir| spoilt.item.position.life <= heir.parting.last_life)
            .flat_map(move |heir| spoilt.item.seqs().map(move |seq| (heir.space, spoilt, seq)))
    });
    for (space, &Spoilt { label: Label { topic, .. }, item, ref stored_tombstone }, seq) in inherited {
        let item = Item::message(Position::new(item.position.life, seq), item.location);
        let home = view.catalog.home(space, item.position.life);
        if read::moved_to(&*view.index, home, item.position)?.is_some_and(|to| to != item.location) {
            continue;
        }
        let is_held = |tombstone: &Verified| {
            standing(&view, space, tombstone.tombstone_key(), item.position)
                .map(|it| matches!(it, Standing::Held(_)))
        };
        match (tombstone(&*view.index, home, item.position)?, stored_tombstone.clone()) {
            (Some(_), Some(_)) => {}
            (Some(tombstone), None) => must_stay |= is_held(&tombstone)?,
            (None, Some(tombstone)) if is_held(&tombstone)? => {
                must_stay = true;
                parts.suspects.note(space, item.position, tombstone);
            }
            (None, Some(_)) => {}
            (None, None) => _ = nameless.entry((space, topic)).or_default().insert(item.position),
        }
    }
    for ((space, topic), positions) in nameless {
        must_stay |= suspect_by_life(parts, &view, space, topic, positions)?;
    }
    Ok(must_stay)
}

/// A segment's contents have no names, and damaged bytes can't be trusted for theirs. So this searches the topic's
/// records for the messages' lives. Says whether any of the messages is held.
fn suspect_by_life(
    parts: &Parts,
    view: &View,
    space: SpaceId,
    topic: TopicId,
    mut positions: BTreeSet<Position>,
) -> Result<bool, Fault> {
    // A space that is being imported has no summary to judge by yet.
    let Some(summary) = view.catalog.summaries.get(&space) else {
        return Ok(!view.catalog.is_retired(space));
    };
    let mut is_any_held = false;
    let keyspace = view.catalog.keyspace(space);
    for entry in
        view.index.range(keys::names(|name| IndexKey::Record(keyspace, Key { topic, name }), &[], &[]))
    {
        let (key, value) = entry?;
        let (Ok(IndexKey::Record(_, key)), Ok(record)) =
            (IndexKey::decode(&key), summary.record(topic, &value))
        else {
            return Err(Fault::Space(space, "a record is malformed".into()));
        };
        if !summary.owns(key) {
            continue;
        }
        let of_life = record.position(0)..=record.position(u64::MAX);
        for position in positions.extract_if(of_life, |_| true).filter(|&it| record.keeps_locally(it)) {
            is_any_held = true;
            parts.suspects.note(space, position, Verified::tombstone(key, LogTime::MAX));
        }
        if positions.is_empty() {
            break;
        }
    }
    Ok(is_any_held)
}

impl Verified {
    /// A tombstone for a message of a channel that was sent no later than `time`.
    pub fn tombstone(key: Key, time: LogTime) -> Verified {
        let mut bytes = Vec::new();
        Stored::encode_tombstone(&mut bytes, key.topic, key.name, time);
        Verified(bytes.into())
    }

    /// This tombstone, for a message that a checkpoint of `time` has.
    pub fn no_later_than(&self, time: LogTime) -> Verified {
        Verified::tombstone(self.tombstone_key(), self.stored().time.min(time))
    }

    fn check_tombstone(bytes: Bytes) -> Option<Verified> {
        Verified::check(bytes)
            .filter(|it| it.stored().key().is_some_and(|key| key.name.len() <= MAX_NAME_BYTES))
    }

    fn check(bytes: Bytes) -> Option<Verified> {
        Stored::verify(&bytes).is_ok().then_some(Verified(bytes))
    }
}
