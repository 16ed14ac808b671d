//! The few entries of the index by which all the others are judged, mirrored in memory.
//!
//! Nothing that a catalog calls garbage is ever needed again: spaces and segments are not reused,
//! and what a summary has let go does not come back.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::thread::Scope;

use bytes::Bytes;
use prost::Message;
use runnel_model::channel::{Key, Record};
use runnel_model::codec::{Put, Reader};
use runnel_model::ids::{GroupId, LogTime, SessionId, SpaceId, TopicId};
use runnel_model::message::Address;
use runnel_model::storage::Saved;
use runnel_model::summary::{Fate, Summary};
use runnel_proto::Position;

use crate::blocks::places;
use crate::contents::Label;
use crate::erasure::ErasureState;
use crate::error::Error;
use crate::index::{Snapshot, Verdict};
use crate::keys::{self, IndexKey, Writes};
use crate::ledger::View;
use crate::lineage::{Descendants, Lineage};
use crate::repair::decode_tombstone;
use crate::scrub::ScrubPlace;
use crate::segments::SegmentId;
use crate::unread::UnreadLives;
use crate::{parallel, runs, summaries};

/// A start looks up the sessions on one thread for each so many, which take about 10 ms.
const SESSIONS_PER_THREAD: usize = 3_000;
const MAX_SESSION_THREADS: usize = 4;

/// What is true of the node as a whole.
#[derive(Clone, PartialEq, Message)]
pub struct Standing {
    /// The address from which recovery reads the log.
    #[prost(uint64, tag = "1")]
    pub replay_from: u64,
    /// The spaces below `next_space` that are needed, in rising order.
    #[prost(uint32, repeated, tag = "2")]
    pub spaces: Vec<u32>,
    /// The lowest space that had not been used at the last checkpoint.
    #[prost(uint32, tag = "3")]
    pub next_space: u32,
    /// How many kept segments there have ever been.
    #[prost(uint32, tag = "4")]
    pub kept_segments: u32,
    #[prost(message, required, tag = "20")]
    pub erasure: ErasureState,
    #[prost(message, required, tag = "21")]
    pub scrub: ScrubPlace,
    /// By rising space.
    #[prost(message, repeated, tag = "450")]
    pub lineages: Vec<Lineage>,
}

/// See the module.
#[derive(Clone, Debug, Default)]
pub struct Catalog {
    pub standing: Standing,
    /// Of the spaces that are needed. One that is being imported has none yet.
    pub summaries: BTreeMap<SpaceId, Arc<Summary>>,
    /// The segments that are needed, and how many bytes of each are known to be durable.
    pub segments: BTreeMap<SegmentId, u32>,
    /// As of each space's summary. Not stored.
    pub unread: BTreeMap<SpaceId, Arc<UnreadLives>>,
    pub descendants: Descendants,
    /// The log's segments before this may be sorted by channel at present. Not stored.
    pub sortable_before: SegmentId,
    /// Rises with each change in this run. Not stored.
    pub version: u64,
}

impl Catalog {
    /// `None` if the index has never been written to.
    pub fn load(index: &dyn Snapshot) -> Result<Option<Catalog>, Error> {
        let Some(standing) = index.get(&IndexKey::Standing.to_vec())? else { return Ok(None) };
        let standing = Standing::decode(&*standing).map_err(|_| Error::malformed("standing"))?;

        let mut spaces: Vec<SpaceId> = standing.spaces.iter().copied().map(SpaceId).collect();
        let mut from = SpaceId(standing.next_space);
        while let Some(entry) = index.range(keys::spaces_from(from)).next() {
            let space = IndexKey::decode(&entry?.0).ok().and_then(IndexKey::space);
            let space = space.ok_or_else(|| Error::malformed("key"))?;
            spaces.push(space);
            from = SpaceId(space.0 + 1);
        }

        let mut catalog = Catalog { standing, ..Catalog::default() };
        for space in spaces {
            if let Some(summary) = summaries::load(index, space)? {
                catalog.summaries.insert(space, Arc::new(summary));
            }
        }
        for entry in index.range(keys::segments()) {
            let (key, value) = entry?;
            let (Ok(IndexKey::Segment(segment)), Ok(length)) =
                (IndexKey::decode(&key), Reader(&value).number())
            else {
                return Err(Error::malformed("segment"));
            };
            catalog.segments.insert(segment, length);
        }
        catalog.settle_lineages();
        Ok(Some(catalog))
    }

    /// Adds the writes that turn an earlier catalog into this one.
    pub fn write_changes(&self, earlier: &Catalog, writes: &mut Writes) {
        writes.put_with(IndexKey::Standing, |out| out.extend(self.standing.encode_to_vec()));
        for (&space, summary) in &self.summaries {
            let stored = earlier.summaries.get(&space);
            if !stored.is_some_and(|stored| Arc::ptr_eq(stored, summary)) {
                summaries::write_changes(space, stored.map(Arc::as_ref), summary, writes);
            }
        }
        for (&segment, &length) in &self.segments {
            if earlier.segments.get(&segment) != Some(&length) {
                writes.put_with(IndexKey::Segment(segment), |out| out.number(length));
            }
        }
        for &segment in earlier.segments.keys().filter(|segment| !self.segments.contains_key(segment)) {
            writes.put_or_remove(IndexKey::Segment(segment), &[]);
        }
    }

    pub fn replay_from(&self) -> Address {
        Address(self.standing.replay_from)
    }

    /// Whether a space is no longer needed.
    pub fn is_retired(&self, space: SpaceId) -> bool {
        space.0 < self.standing.next_space && self.standing.spaces.binary_search(&space.0).is_err()
    }

    /// The latest time that any space has reached. It paces work, and never decides what is held.
    pub fn now(&self) -> LogTime {
        self.summaries.values().map(|summary| summary.time).max().unwrap_or(0)
    }

    /// What has become of a piece's messages. `None` while their space is being imported.
    pub fn fate(&self, label: &Label) -> Option<Fate> {
        let Label { topic, earliest, latest, unread, .. } = *label;
        let fates = self.heirs_of_piece(label).map(|heir| heir.summary.fate(topic, earliest, latest, unread));
        let fate = fates.reduce(|one, other| match (one, other) {
            (Fate::Gone, fate) | (fate, Fate::Gone) => fate,
            (Fate::RecentUntil(one), Fate::RecentUntil(other)) => Fate::RecentUntil(one.max(other)),
            (Fate::Ask, _) | (_, Fate::Ask) => Fate::Ask,
        });
        fate.or_else(|| self.is_retired(label.space).then_some(Fate::Gone))
    }

    /// Judges an entry that is no newer than this catalog. What makes no sense is kept.
    ///
    /// An older record may not be vacant, so it must stay covered. Any older value of the other
    /// kinds is garbage for the same reason as the newer one.
    pub fn verdict(&self, key: &[u8], value: &[u8]) -> Verdict {
        let Ok(key) = IndexKey::decode(key) else { return Verdict::Keep };
        if key.space().is_some_and(|space| self.is_abandoned(space)) {
            return Verdict::Forget;
        }
        let is_gone = |address| !self.segments.contains_key(&SegmentId::of(address));
        match key {
            IndexKey::Summary(space) | IndexKey::SummaryPart(space, _) | IndexKey::Session(space, _)
                if self.is_retired(space) =>
            {
                Verdict::Forget
            }
            // It is being imported.
            IndexKey::Record(space, _) | IndexKey::Unread(space, ..)
                if self.heirs(space).next().is_none() =>
            {
                Verdict::Keep
            }
            IndexKey::Record(space, key) => self
                .owner(space, key)
                .map_or(Verdict::Remove, |it| judge_record(it.summary, key.topic, value)),
            IndexKey::Tombstone(space, _)
                if self.heirs(space).next().is_some()
                    && decode_tombstone(value)
                        .is_ok_and(|it| self.owner(space, it.tombstone_key()).is_none()) =>
            {
                Verdict::Forget
            }
            IndexKey::Run(..) | IndexKey::Moved(..) | IndexKey::MovedRun(..)
                if runs::lies_only_in(value, is_gone) =>
            {
                Verdict::Forget
            }
            IndexKey::Blocks(..) if places::lie_only_in(value, is_gone) => Verdict::Forget,
            IndexKey::Unread(space, group, name)
                if !self.heirs(space).any(|it| may_list(it.summary, group, name)) =>
            {
                Verdict::Forget
            }
            IndexKey::Contents(address) if is_gone(address) => Verdict::Forget,
            _ => Verdict::Keep,
        }
    }
}

fn judge_record(summary: &Summary, topic: TopicId, value: &[u8]) -> Verdict {
    let Ok(settled) = summary.record(topic, value) else { return Verdict::Keep };
    if settled.is_vacant() {
        return Verdict::Remove;
    }
    // Dropping the key of an extent is what erases it.
    if summary.has_cold
        && let Ok(mut stored) = Record::decode(value)
        && stored.drop_dead_extents(&settled)
    {
        let mut rest = Vec::new();
        stored.encode(&mut rest);
        return Verdict::Replace(rest);
    }
    Verdict::Keep
}

/// Whether a shard has the group of an unread key, and owns its name.
fn may_list(summary: &Summary, group: GroupId, name: &[u8]) -> bool {
    // Topics and groups get their ids from one sequence, and most groups were created with their topic.
    let older = &summary.topics[..summary.topics.partition_point(|eras| eras.topic().id < group.0)];
    let mut topics = older.last().into_iter().chain(&summary.topics).map(|eras| eras.topic());
    let topic = topics.find(|topic| topic.groups.iter().any(|it| it.id == group.0));
    topic.is_some_and(|topic| summary.owns(Key { topic: TopicId(topic.id), name }))
}

/// Gives the call that waits for [`saved`] of every space, in their order.
pub fn begin_loading_spaces<'scope>(
    scope: &'scope Scope<'scope, '_>,
    view: &'scope View,
) -> impl FnOnce() -> Result<Vec<Saved>, Error> {
    let summaries = &view.catalog.summaries;
    let sessions: usize = summaries.values().map(|summary| summary.sessions.len()).sum();
    let threads = (sessions / SESSIONS_PER_THREAD).min(MAX_SESSION_THREADS);
    let share = summaries.len().div_ceil(threads.max(1)).max(1);
    let load = move |first| -> Vec<_> {
        summaries
            .iter()
            .skip(first)
            .take(share)
            .map(|(&space, summary)| saved(view, space, summary))
            .collect()
    };
    let firsts = (0..summaries.len()).step_by(share);
    let shares = Vec::from_iter(firsts.map(|first| parallel::begin(scope, threads > 0, move || load(first))));
    || shares.into_iter().flat_map(|finish| finish()).collect()
}

/// A space's summary with its sessions. Nearly every checkpoint has a version of each, and a scan
/// would read them all, where a lookup stops at the newest.
pub fn saved(view: &View, space: SpaceId, summary: &Summary) -> Result<Saved, Error> {
    let mut sessions = Vec::with_capacity(summary.sessions.len());
    for session in summary.sessions.iter().copied().map(SessionId) {
        let value = view.index.get(&IndexKey::Session(space, session).to_vec())?;
        sessions.extend(value.map(|value| (session, Bytes::copy_from_slice(&value))));
    }
    let mut tombstones = view.tombstones(space, Position::START);
    let missing_messages = tombstones.try_fold(0, |count, entry| entry.map(|_| count + 1))?;
    Ok(Saved { space, summary: summary.clone(), sessions, missing_messages, fork: view.catalog.fork(space) })
}
