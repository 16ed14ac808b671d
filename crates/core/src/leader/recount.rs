//! Writing a topic's records again after its `idle`, `history` or groups have changed.
//!
//! New settings take effect without that. But the census, and the index's list of what each group has to
//! read, follow only records that are written. So the leader goes through the topic once, at its leisure.

use bytes::Bytes;
use runnel_proto::Token;

use super::Leading;
use super::sweep::Sweep;
use crate::channel::Eras;
use crate::command::{Command, EVERY_GROUP};
use crate::host::Load;
use crate::ids::TopicId;
use crate::storage::{JobId, Records};

/// A node looks at 20,000 records a second at most.
const PER_TICK: usize = 500;
/// Taking a record through so many eras of its topic's settings costs about as much as writing it again.
const ERAS_PER_RECORD: usize = 16;

pub struct Recount {
    topic: TopicId,
    /// Of the description that called for it.
    version: u64,
    sweep: Sweep,
}

impl Leading<'_> {
    pub(super) fn tick_recount(&mut self) {
        let due = self.state.summary.topics.iter().find(|eras| eras.census.recount != 0);
        let Some((topic, version)) = due.map(|eras| (TopicId(eras.topic().id), eras.census.recount)) else {
            return self.leader.recount = None;
        };
        if self.leader.recount.as_ref().is_none_or(|begun| (begun.topic, begun.version) != (topic, version)) {
            let (sweep, unsaved) = Sweep::begin(topic, Bytes::new(), None, self.state);
            self.leader.recount = Some(Recount { topic, version, sweep });
            self.rewrite(&unsaved);
        }
        if let Some(Recount { sweep, .. }) = &mut self.leader.recount
            && !sweep.is_over()
            && self.host.load == Load::Normal
            && !self.leader.ration.is_used_up()
        {
            let eras = self.state.summary.eras(topic).map_or(1, Eras::count);
            let most = PER_TICK.div_ceil(self.host.leaders.max(1) * eras.div_ceil(ERAS_PER_RECORD));
            sweep.ask(most, self.leader.shard, self.state, self.host);
        }
    }

    /// Takes a page of a sweep, if it is for this.
    pub(super) fn recount_page(&mut self, job: JobId, page: &Records) {
        if let Some(Recount { topic, version, sweep }) = &mut self.leader.recount
            && sweep.awaits(job)
            && sweep.takes(page, self.state)
        {
            let end = sweep.is_over().then_some(Command::Swept(*topic, *version));
            self.rewrite(page);
            if let Some(end) = end {
                self.host.counters.recounts += 1;
                self.leader.batches.push(end, self.host.now);
            }
        }
    }

    fn rewrite(&mut self, records: &Records) {
        for (key, bytes) in records.iter() {
            if self.state.summary.record(key.topic, bytes).is_ok_and(|record| record.is_uncounted) {
                self.leader.ration.charge(key.name.len() + bytes.len());
                self.leader.batches.push(Command::Recall(key, EVERY_GROUP, Token(0)), self.host.now);
            }
        }
    }
}
