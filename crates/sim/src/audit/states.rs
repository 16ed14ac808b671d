//! Compares the checkpoints that replicas of a shard have made at the same entry, record by record, and each
//! with its own index of unread channels.

use bytes::Bytes;
use foldhash::HashMap;
use runnel_core::channel::Record;
use runnel_core::ids::{GroupId, SpaceId, TopicId};
use runnel_core::storage::{Done, Job, JobId, List, Records};
use runnel_core::summary::Summary;
use runnel_proto::{NodeId, ShardId};
use runnel_store::{Error, Store};

use crate::coverage::Coverage;
use crate::record::PASSING_GROUP;

type State = (Summary, Vec<(Bytes, Record)>);

#[derive(Default)]
pub struct States(HashMap<(ShardId, u64), (NodeId, State)>);

impl States {
    /// Call when a checkpoint of the space, with that summary, has just been stored.
    pub fn saved(
        &mut self,
        (node, store): (NodeId, &Store),
        (shard, space): (ShardId, SpaceId),
        summary: Summary,
        coverage: &mut Coverage,
    ) {
        // An index that can't be read has been damaged, which the node must find out for itself.
        let Ok(records) = records(store, space, &summary) else { return };
        if assert_unread_listed((node, store), space, &summary, coverage).is_err() {
            return;
        }
        let (index, state) = (summary.index, (summary, records));
        match self.0.get(&(shard, index)) {
            None => drop(self.0.insert((shard, index), (node, state))),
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

/// The index lists exactly the channels that each group has to read. Of a late group it may lack some.
fn assert_unread_listed(
    (node, store): (NodeId, &Store),
    space: SpaceId,
    summary: &Summary,
    coverage: &mut Coverage,
) -> Result<(), Error> {
    for topic in summary.topics.iter().map(|eras| eras.topic()) {
        let (id, late) = (TopicId(topic.id), summary.late_groups.iter().find(|late| late.topic == topic.id));
        let all = list(store, space, id, None)?;
        let all: Vec<_> = all
            .iter()
            .map(|(key, bytes)| (key.name, summary.record(id, bytes).expect("a broker encoded it")))
            .collect();
        for group in &topic.groups {
            let keys = list(store, space, id, Some(GroupId(group.id)))?;
            let listed: Vec<&[u8]> = keys.iter().map(|(key, _)| key.name).collect();
            let unread = all.iter().filter(|(_, record)| record.unread_groups().any(|it| it.0 == group.id));
            let may_lack = late.is_some_and(|late| group.id >= late.group);
            let unread: Vec<&[u8]> =
                unread.map(|(name, _)| *name).filter(|name| !may_lack || listed.contains(name)).collect();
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

fn list(store: &Store, space: SpaceId, topic: TopicId, unread_by: Option<GroupId>) -> Result<Records, Error> {
    let (prefix, after, mut done) = (Bytes::new(), Bytes::new(), Vec::new());
    store.run(
        Job::List(JobId(0), List { space, topic, prefix, after, limit: u32::MAX, unread_by }),
        &mut done,
    )?;
    let Some(Done::Listed(_, listed)) = done.pop() else { unreachable!("a list gives a listing") };
    Ok(listed)
}

/// What is replicated of every record that says anything.
fn records(store: &Store, space: SpaceId, summary: &Summary) -> Result<Vec<(Bytes, Record)>, Error> {
    let mut records = Vec::new();
    for topic in summary.topics.iter().map(|eras| TopicId(eras.topic().id)) {
        for (key, bytes) in list(store, space, topic, None)?.iter() {
            let mut record = summary.record(topic, bytes).expect("a broker encoded it");
            record.clear_tail();
            records.extend((!record.is_vacant()).then(|| (Bytes::copy_from_slice(key.name), record)));
        }
    }
    Ok(records)
}
