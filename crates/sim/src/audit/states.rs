//! Compares the checkpoints that replicas of a shard have made at the same entry, record by record, and each
//! with its own index of unread channels. A copy that has come by a transfer counts as a checkpoint. Sessions are
//! compared whenever they have come to the same call, so most outcomes are, wherever the checkpoints fall.

use bytes::Bytes;
use foldhash::HashMap;
use runnel_model::channel::{Cursor, Record};
use runnel_model::codec::{Malformed, Reader};
use runnel_model::command::ClientId;
use runnel_model::ids::{GroupId, SessionId, SpaceId, TopicId};
use runnel_model::storage::{Done, Job, JobId, List, Records, Saved};
use runnel_model::summary::Summary;
use runnel_proto::wire::TopicCensus;
use runnel_proto::{NodeId, ShardId};
use runnel_store::{Error, Store};

use crate::coverage::Coverage;
use crate::record::PASSING_GROUP;

type State = (Summary, Vec<(Bytes, Record)>);

#[derive(Default)]
pub struct States {
    /// By shard and index.
    checkpoints: HashMap<(ShardId, u64), (NodeId, State)>,
    /// The encoded sessions, by shard, session and last call.
    sessions: HashMap<(ShardId, SessionId, u64), (NodeId, Bytes)>,
}

impl States {
    /// Call with the sessions that a checkpoint or a transfer has just stored.
    pub fn sessions_saved(&mut self, node: NodeId, shard: ShardId, sessions: &[(SessionId, Bytes)]) {
        for (session, bytes) in sessions.iter().filter(|(_, bytes)| !bytes.is_empty()) {
            let last = last_call(bytes).expect("a broker encoded it");
            // A session that has made no call has no outcomes.
            if last == 0 {
                continue;
            }
            let (first, theirs) =
                self.sessions.entry((shard, *session, last)).or_insert((node, bytes.clone()));
            assert_eq!(
                theirs, bytes,
                "replicas disagree on an outcome\nnodes {first} and {node}, shard {shard}, session {session} at {last}"
            );
        }
    }

    /// Call when a checkpoint of the space, with that summary, has just been stored.
    pub fn saved(
        &mut self,
        (node, store): (NodeId, &Store),
        (shard, space): (ShardId, SpaceId),
        summary: Summary,
        coverage: &mut Coverage,
    ) {
        if let Some(state) = read_state((node, store), space, summary, coverage) {
            self.compare(node, shard, state, coverage);
        }
    }

    /// Call when a node's notes have said which shard a transferred copy belongs to.
    pub fn adopted(&mut self, node: NodeId, shard: ShardId, arrival: Arrival, coverage: &mut Coverage) {
        if self.checkpoints.contains_key(&(shard, arrival.state.0.index)) {
            coverage.reach("transfers_compared");
        }
        self.compare(node, shard, arrival.state, coverage);
        self.sessions_saved(node, shard, &arrival.sessions);
    }

    fn compare(&mut self, node: NodeId, shard: ShardId, state: State, coverage: &mut Coverage) {
        let index = state.0.index;
        match self.checkpoints.get(&(shard, index)) {
            None => drop(self.checkpoints.insert((shard, index), (node, state))),
            Some((first, theirs)) => {
                coverage.reach("checkpoints_compared");
                let differing = theirs.1.iter().zip(&state.1).find(|(theirs, ours)| theirs != ours);
                let whose = || format!("nodes {first} and {node}, shard {shard} at {index}");
                assert!(differing.is_none(), "replicas disagree on a record: {}\n{differing:?}", whose());
                assert_eq!(*theirs, state, "replicas disagree: {}", whose());
            }
        }
    }
}

/// A copy of a shard as a transfer has left it. Its node's notes say only later which shard that is.
pub struct Arrival {
    pub space: SpaceId,
    state: State,
    sessions: Vec<(SessionId, Bytes)>,
}

impl Arrival {
    pub fn read(at: (NodeId, &Store), saved: &Saved, coverage: &mut Coverage) -> Option<Arrival> {
        let state = read_state(at, saved.space, saved.summary.clone(), coverage)?;
        Some(Arrival { space: saved.space, state, sessions: saved.sessions.clone() })
    }
}

/// Reads a space and audits it by itself. An index that can't be read has been damaged, which the node must find out.
fn read_state(
    at: (NodeId, &Store),
    space: SpaceId,
    summary: Summary,
    coverage: &mut Coverage,
) -> Option<State> {
    let records = records(at.1, space, &summary).ok()?;
    assert_unread_listed(at, space, &summary, coverage).ok()?;
    Some((summary, records))
}

fn last_call(session: &[u8]) -> Result<u64, Malformed> {
    let mut reader = Reader(session);
    let (_client, _subject): (ClientId, u64) = (reader.array()?, reader.number()?);
    reader.number()
}

/// The index lists exactly the channels that each group has to read. Of a group just added it may lack some.
fn assert_unread_listed(
    (node, store): (NodeId, &Store),
    space: SpaceId,
    summary: &Summary,
    coverage: &mut Coverage,
) -> Result<(), Error> {
    for topic in summary.topics.iter().map(|eras| eras.topic()) {
        let id = TopicId(topic.id);
        let all = list(store, space, id, None)?;
        let read = |bytes| Record::decode(bytes).and_then(|stored| Ok((summary.record(id, bytes)?, stored)));
        let all: Vec<_> =
            all.iter().map(|(key, bytes)| (key.name, read(bytes).expect("a broker encoded it"))).collect();
        assert_counted(summary, id, all.iter().map(|(_, (record, _))| record));
        for group in &topic.groups {
            let keys = list(store, space, id, Some(GroupId(group.id)))?;
            let listed: Vec<&[u8]> = keys.iter().map(|(key, _)| key.name).collect();
            let is_due = |(record, stored): &(Record, Record)| {
                let is_late = record.is_uncounted && stored.cursor(GroupId(group.id)).is_none();
                !is_late && record.unread_groups().any(|it| it.0 == group.id)
            };
            let unread: Vec<&[u8]> = all.iter().filter(|(_, it)| is_due(it)).map(|(name, _)| *name).collect();
            assert_eq!(
                listed, unread,
                "the index is wrong about what is unread\nnode {node}, {group:?} at {}",
                summary.index
            );
            if !listed.is_empty() {
                coverage.reach(if group.name == PASSING_GROUP {
                    "late_unread_keys_audited"
                } else {
                    "unread_keys_audited"
                });
            }
        }
    }
    Ok(())
}

/// The stats have exactly what the records have, but that the dead and the resumed may linger in it.
fn assert_counted<'a>(summary: &Summary, topic: TopicId, records: impl Iterator<Item = &'a Record>) {
    let (mut told, mut found) = (TopicCensus::default(), TopicCensus::default());
    summary.eras(topic).expect("it is the summary's").stats.add_counted_to(&mut told, summary.time);
    for record in records.filter(|record| record.is_in_use()) {
        if record.is_uncounted {
            assert!(told.is_incomplete, "a recount has missed a channel\n{record:?}");
            continue;
        }
        let any = |is: fn(&Cursor) -> bool| u64::from(record.cursors.iter().any(is));
        found.channels += 1;
        found.unread_channels += u64::from(record.read_by_all() < record.last);
        found.unread_bytes += record.backlog.bytes();
        found.parked_channels += any(|cursor| cursor.parked) * u64::from(record.read_by_all() < record.last);
        found.crash_looping_channels +=
            any(|it| it.is_crash_looping) * u64::from(record.read_by_all() < record.last);
        found.suspended_channels += any(|cursor| cursor.suspended_until != 0);
        let age = record.backlog.since().map_or(0, |since| summary.time - since);
        found.oldest_unread_age = found.oldest_unread_age.max(age);
    }
    let exact = |it: &TopicCensus| {
        (it.unread_channels, it.unread_bytes, it.parked_channels, it.crash_looping_channels)
    };
    let covers = told.channels >= found.channels
        && told.suspended_channels >= found.suspended_channels
        && told.oldest_unread_age >= found.oldest_unread_age;
    assert!(exact(&told) == exact(&found) && covers, "the stats are wrong\n{told:?}\n{found:?}");
}

fn list(store: &Store, space: SpaceId, topic: TopicId, unread_by: Option<GroupId>) -> Result<Records, Error> {
    let (prefix, after, mut done) = (Bytes::new(), Bytes::new(), Vec::new());
    let list = List { space, topic, prefix, after, limit: u32::MAX, unread_by, so_far: Default::default() };
    let mut job = Job::List(JobId(0), list);
    loop {
        store.run(job, &mut done)?;
        match done.pop() {
            Some(Done::Listed(_, listed)) => return Ok(listed),
            Some(Done::Unfinished(_, rest)) => job = rest,
            _ => unreachable!("a list gives a listing"),
        }
    }
}

/// What is replicated of every record that says anything, as it is stored. Settling could hide a difference for now.
fn records(store: &Store, space: SpaceId, summary: &Summary) -> Result<Vec<(Bytes, Record)>, Error> {
    let mut records = Vec::new();
    for topic in summary.topics.iter().map(|eras| TopicId(eras.topic().id)) {
        for (key, bytes) in list(store, space, topic, None)?.iter() {
            let settled = summary.record(topic, bytes).expect("a broker encoded it");
            if !settled.is_vacant() {
                let mut stored = Record::decode(bytes).expect("a broker encoded it");
                stored.clear_tail();
                stored.drop_dead_extents(&settled);
                records.push((Bytes::copy_from_slice(key.name), stored));
            }
        }
    }
    Ok(records)
}
