//! Finding what a group has not read, if it was added when its topic already had channels.
//!
//! The index lists a channel as unread when its record is written, and adding a group writes no record.
//! So the leader goes through the topic once, at its leisure, and has each such record written again.

use bytes::Bytes;
use runnel_proto::Token;

use super::Leading;
use super::sweep::Sweep;
use crate::command::{Command, EVERY_GROUP};
use crate::host::Load;
use crate::ids::TopicId;
use crate::storage::{JobId, Records};
use crate::summary::LateGroup;

/// So many records are looked at in each tick.
const PAGE: usize = 128;

impl Leading<'_> {
    pub(super) fn tick_late_groups(&mut self) {
        let Some(&late) = self.state.summary.late_groups.first() else {
            return self.leader.late_group = None;
        };
        if self.leader.late_group.as_ref().is_none_or(|(begun, _)| *begun != late) {
            let (sweep, unsaved) = Sweep::begin(TopicId(late.topic), Bytes::new(), None, self.state);
            self.leader.late_group = Some((late, sweep));
            self.rewrite(late, &unsaved);
        }
        if let Some((_, sweep)) = &mut self.leader.late_group
            && !sweep.is_over()
            && self.host.load == Load::Normal
        {
            sweep.ask(PAGE, self.leader.shard, self.state, self.host);
        }
    }

    /// Takes a page of a sweep, if it is for this.
    pub(super) fn late_group_page(&mut self, job: JobId, page: &Records) {
        if let Some((late, sweep)) = &mut self.leader.late_group
            && sweep.awaits(job)
            && sweep.takes(page, self.state)
        {
            let (late, is_over) = (*late, sweep.is_over());
            self.rewrite(late, page);
            if is_over {
                self.host.counters.late_group_sweeps += 1;
                self.leader.batches.push(Command::Swept(TopicId(late.topic), late.version), self.host.now);
            }
        }
    }

    /// That this replica has stored a record with the group says nothing of the others: a transfer does that too.
    fn rewrite(&mut self, late: LateGroup, records: &Records) {
        for (key, bytes) in records.iter() {
            let record = self.state.summary.record(key.topic, bytes).unwrap_or_default();
            if record.unread_groups().any(|group| group.0 >= late.group) {
                self.leader.batches.push(Command::Recall(key, EVERY_GROUP, Token(0)), self.host.now);
            }
        }
    }
}
