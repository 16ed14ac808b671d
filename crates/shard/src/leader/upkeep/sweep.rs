//! Going once through a topic's channels, or only through those that a group has not read, a page at a time.
//!
//! A sweep meets every channel that was such when it began and has not changed since. Whoever sweeps must
//! follow the changes by itself. It passes over channels that were born since it began, or names that rise, such as
//! counters and times, would keep it from ever ending.

use bytes::Bytes;
use runnel_model::channel::Record;
use runnel_model::ids::{GroupId, TopicId};
use runnel_model::storage::{Job, JobId, List, Records};

use crate::context::Purpose;
use crate::leader::context::LeaderContext;
use crate::leader::context::unsaved_page::UnsavedPage;
use crate::state::State;

/// A page is gone through on the thread that delivers messages, so it is short.
const MAX_PAGE: usize = 256;
/// A page keeps so many bytes of unsaved records, for each record that it may have.
const UNSAVED_BYTES: usize = 1_024;

pub struct Sweep {
    topic: TopicId,
    prefix: Bytes,
    unread_by: Option<GroupId>,
    /// The shard's newest life when the sweep began.
    last_life: u64,
    /// Whether its pages also have the records that the index does not have yet.
    has_unsaved: bool,
    after: Bytes,
    asked: Option<Asked>,
    is_over: bool,
}

/// The page that is awaited.
struct Asked {
    job: JobId,
    /// The most records that it can have.
    limit: usize,
    /// The most records that the caller has room for.
    wanted: usize,
    /// The checkpoint that the index had when the page was asked for.
    saved: u64,
    unsaved: UnsavedPage,
}

impl Sweep {
    /// A sweep of the channels that a group has not read, or of all without a group. The pages have unsaved records too.
    ///
    /// A sweep for a group that the index does not list yet goes through all channels.
    pub fn begin(topic: TopicId, prefix: Bytes, unread_by: Option<GroupId>, state: &State) -> Sweep {
        let unread_by = unread_by.filter(|&group| state.summary.lists_unread(topic, group));
        Sweep { has_unsaved: true, ..Sweep::new(topic, prefix, unread_by, state) }
    }

    /// A sweep of a group's unread channels, for a caller that looks through the table by itself.
    pub fn of_index(topic: TopicId, unread_by: GroupId, state: &State) -> Sweep {
        Sweep::new(topic, Bytes::new(), Some(unread_by), state)
    }

    /// A sweep of all records that the index has, for a caller that looks through the table by itself.
    pub fn of_saved(topic: TopicId, state: &State) -> Sweep {
        Sweep::new(topic, Bytes::new(), None, state)
    }

    fn new(topic: TopicId, prefix: Bytes, unread_by: Option<GroupId>, state: &State) -> Sweep {
        let last_life = state.summary.lives;
        let after = Bytes::new();
        Sweep { topic, prefix, unread_by, last_life, has_unsaved: false, after, asked: None, is_over: false }
    }

    /// How far it has got.
    pub fn last_name(&self) -> Bytes {
        self.after.clone()
    }

    /// Leaves out the names up to this one. Call it before the first page is asked for.
    pub fn skip_through(&mut self, name: Bytes) {
        self.after = name;
    }

    /// Asks for the next page, unless one is on its way.
    pub fn ask(&mut self, most: usize, cx: &mut LeaderContext) {
        if self.asked.is_none() {
            self.list(most, most, cx);
        }
    }

    fn list(&mut self, wanted: usize, limit: usize, cx: &mut LeaderContext) {
        let (job, limit) = (cx.local.jobs.expect(cx.shard, Purpose::Sweep), limit.min(MAX_PAGE));
        let Sweep { topic, unread_by, .. } = *self;
        let (space, prefix, after) = (cx.state.space, self.prefix.clone(), self.after.clone());
        let list =
            List { space, topic, prefix, after, limit: limit as u32, unread_by, so_far: Default::default() };
        let unsaved = match self.has_unsaved {
            true => UnsavedPage::copy(&list, limit * UNSAVED_BYTES, cx),
            false => UnsavedPage::default(),
        };
        self.asked = Some(Asked { job, limit, wanted, saved: cx.state.saved_index(), unsaved });
        cx.local.jobs.push(Job::List(job, list));
    }

    /// Whether a page is left, and none is on its way.
    pub fn can_ask(&self) -> bool {
        !self.is_over && self.asked.is_none()
    }

    pub fn awaits(&self, job: JobId) -> bool {
        self.asked.as_ref().is_some_and(|asked| asked.job == job)
    }

    /// Takes the awaited page, and gives those of its records that are for the caller. Also says whether each of them
    /// is the latest, unless the table has one.
    ///
    /// That is not sure once a checkpoint has let records leave the table. The sweep goes on all the same, because a
    /// slow disk may never give a page between two checkpoints. An outdated record is one that has changed since the
    /// sweep began, or that a caller which looks through the table has seen there, so the caller has had its news.
    pub fn take(&mut self, page: &Records, cx: &mut LeaderContext) -> (Records, bool) {
        let Asked { limit, wanted, saved, unsaved, .. } = self.asked.take().expect("a page is awaited");
        let (mut records, mut last) = (Records::default(), None);
        let (page, has_more) = unsaved.merge(page, limit);
        self.is_over = !has_more;
        for (key, record) in page {
            if records.len() == wanted {
                self.is_over = false;
                break;
            }
            // The index learns of a split only with the next checkpoint.
            if Record::stored_life(record) <= self.last_life && cx.state.summary.owns(key) {
                records.push(key, record);
            }
            last = Some(key.name);
        }
        if let Some(name) = last {
            self.after = Bytes::copy_from_slice(name);
        }
        if records.is_empty() && !self.is_over {
            // At the caller's pace, the sweep might never overtake the births.
            self.list(wanted, 2 * limit, cx);
        }
        (records, saved == cx.state.saved_index())
    }

    pub fn is_over(&self) -> bool {
        self.is_over
    }
}
