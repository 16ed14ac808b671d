//! Going once through a topic's channels, or only through those that a group has not read, a page at a time.
//!
//! A sweep meets every channel that was such when it began and has not changed since. Whoever sweeps must
//! follow the changes by itself.

use bytes::Bytes;
use runnel_proto::ShardId;

use crate::host::{Host, Purpose};
use crate::ids::{GroupId, TopicId};
use crate::state::State;
use crate::storage::{Job, JobId, List, Records};

/// A page is gone through on the thread that delivers messages, so it is short.
const MAX_PAGE: usize = 256;

pub struct Sweep {
    topic: TopicId,
    prefix: Bytes,
    unread_by: Option<GroupId>,
    after: Bytes,
    /// The page that is awaited, its size, and the checkpoint that the index had when it was asked for.
    asked: Option<(JobId, usize, u64)>,
    is_over: bool,
}

impl Sweep {
    /// Also gives the records with unread messages that the index does not have yet. For a sweep of all
    /// channels, it gives all that the index does not have.
    ///
    /// A sweep for a group that the index does not list yet goes through all channels.
    pub fn begin(
        topic: TopicId,
        prefix: Bytes,
        unread_by: Option<GroupId>,
        state: &State,
    ) -> (Sweep, Records) {
        let unread_by = unread_by.filter(|&group| state.summary.lists_unread(topic, group));
        let mut unsaved = Records::default();
        for (key, record) in state.table.unsaved(unread_by.is_some()) {
            if key.topic == topic && key.name.starts_with(&prefix) {
                unsaved.push(key, record);
            }
        }
        (Sweep { topic, prefix, unread_by, after: Bytes::new(), asked: None, is_over: false }, unsaved)
    }

    /// A sweep of a group's unread channels, for a caller that looks through the table by itself.
    pub fn of_index(topic: TopicId, unread_by: GroupId) -> Sweep {
        let (prefix, after) = Default::default();
        Sweep { topic, prefix, unread_by: Some(unread_by), after, asked: None, is_over: false }
    }

    /// Asks for the next page, unless one is on its way.
    pub fn ask(&mut self, most: usize, shard: ShardId, state: &State, host: &mut Host) {
        if self.asked.is_none() {
            let (job, limit) = (host.jobs.expect(shard, Purpose::Sweep), most.min(MAX_PAGE));
            self.asked = Some((job, limit, state.saved_index()));
            let Sweep { topic, unread_by, .. } = *self;
            let (space, prefix, after) = (state.space, self.prefix.clone(), self.after.clone());
            host.jobs.push(Job::List(
                job,
                List {
                    space,
                    topic,
                    prefix,
                    after,
                    limit: limit as u32,
                    unread_by,
                    so_far: Default::default(),
                },
            ));
        }
    }

    pub fn awaits(&self, job: JobId) -> bool {
        self.asked.is_some_and(|(asked, ..)| asked == job)
    }

    /// Takes the awaited page, and says whether each of its records is the latest, unless the table has one.
    ///
    /// That is not sure once a checkpoint has let records leave the table. The sweep goes on all the same, because a
    /// slow disk may never give a page between two checkpoints. An outdated record is one that was unsaved when the
    /// sweep began or has changed since, so the caller has had its news.
    pub fn take(&mut self, page: &Records, state: &State) -> bool {
        let (_, limit, saved) = self.asked.take().expect("a page is awaited");
        self.is_over = page.len() < limit;
        page.iter().last().into_iter().for_each(|(key, _)| self.after = Bytes::copy_from_slice(key.name));
        saved == state.saved_index()
    }

    pub fn is_over(&self) -> bool {
        self.is_over
    }
}
