//! Compares the checkpoints that replicas of a shard have made at the same entry, record by record.

use bytes::Bytes;
use foldhash::HashMap;
use runnel_core::channel::Record;
use runnel_core::ids::{SpaceId, TopicId};
use runnel_core::storage::{Done, Job, JobId, List};
use runnel_core::summary::Summary;
use runnel_proto::{NodeId, ShardId};
use runnel_store::{Error, Store};

use crate::coverage::Coverage;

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

/// What is replicated of every record that says anything.
fn records(store: &Store, space: SpaceId, summary: &Summary) -> Result<Vec<(Bytes, Record)>, Error> {
    let (mut records, mut done) = (Vec::new(), Vec::new());
    for topic in summary.topics.iter().map(|eras| TopicId(eras.topic().id)) {
        let list = List {
            space,
            topic,
            prefix: Bytes::new(),
            after: Bytes::new(),
            limit: u32::MAX,
            unread_by: None,
        };
        store.run(Job::List(JobId(0), list), &mut done)?;
        let Some(Done::Listed(_, listed)) = done.pop() else { unreachable!("a list gives a listing") };
        for (key, bytes) in listed.iter() {
            let mut record = summary.record(topic, bytes).expect("a broker encoded it");
            record.clear_tail();
            records.extend((!record.is_vacant()).then(|| (Bytes::copy_from_slice(key.name), record)));
        }
    }
    Ok(records)
}
