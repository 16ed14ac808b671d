//! Merges the commits of a hold whose application does not wait for them.
//!
//! Merging changes only when a commit is sent. Every caller gets the outcome of the call that covers its
//! position, and every other call for the channel is numbered behind the commits that were made before it.

use std::collections::BTreeSet;

use runnel_proto::wire::{self, Topic, call::Kind};
use runnel_proto::{Code, Error, Position};

use super::Machine;
use crate::agenda::{CallId, Ending, HoldId, Timer};
use crate::call::{Call, Caller};
use crate::commits::MERGE_INTERVAL;
use crate::operation::HoldOperation;
use crate::outcome::Failure;
use crate::time::Instant;

/// A merged commit does not wait for more than so many messages, since they count as unread meanwhile.
/// Nor does it wait once its hold sends credit, which bounds their bytes.
const MAX_MERGED: usize = 64;
/// What all holds of a topic leave unread by merging, at 250 MB a second.
const MAX_TOPIC_MERGED_BYTES: u64 = 64 << 20;
/// Commits are merged only if what that leaves unread is at most this fraction of a topic's limits.
const LIMIT_DIVISOR: u64 = 16;

impl Machine {
    /// Like [`call_hold_in`](Self::call_hold_in) with [`HoldOperation::Commit`] and generation 0, but if the hold has committed
    /// recently, the commit may wait up to 250 ms to be merged with later ones.
    ///
    /// Call [`hasten_commits`](Self::hasten_commits) as soon as the application waits for its outcome.
    pub fn commit_lazily(
        &mut self,
        now: Instant,
        deadline: Instant,
        id: HoldId,
        position: Position,
    ) -> CallId {
        // A position that the hold was given cannot be refused for a reason of its own.
        let may_wait = self.holds[id.0 as usize].has_given(position)
            && deadline > now + 4 * MERGE_INTERVAL
            && self.queued.calls < self.config.max_queued_calls / 2;
        let waiting = may_wait.then(|| {
            self.merge_commit(deadline, id, position)
                .or_else(|| self.keep_commit(now, deadline, id, position))
        });
        waiting
            .flatten()
            .unwrap_or_else(|| self.call_hold_in(now, deadline, id, HoldOperation::Commit(position), 0))
    }

    /// Sends the commits of a hold that wait to be merged. The hold may have been let go of.
    pub fn hasten_commits(&mut self, now: Instant, id: HoldId) {
        if let Some(commit) = self.take_commit(id) {
            self.enqueue(now, self.holds[id.0 as usize].shard, commit);
        }
    }

    /// A hold's interval is over, and has a commit.
    pub(super) fn finish_merging(&mut self, now: Instant, id: HoldId) {
        self.hasten_commits(now, id);
        self.commits.join_interval(now, id);
    }

    /// A hold is lost, so its commits that were never sent could only be refused.
    pub(super) fn refuse_commits(&mut self, id: HoldId, reason: &Error) {
        if let Some(commit) = self.take_commit(id) {
            self.give_up(&commit, reason.clone());
        }
    }

    /// Ends the commits among `ids` that are merged behind others, and gives the rest of them their numbers.
    /// The call goes on for its other callers and still has the highest position, so the outcome is unknown.
    pub(super) fn cancel_merged(&mut self, now: Instant, ids: &BTreeSet<CallId>) {
        let is_wanted = |caller: &Caller| ids.contains(&caller.id);
        for hold in
            self.commits.holds_where(|commit| commit.caller.iter().chain(&commit.merged).any(is_wanted))
        {
            self.hasten_commits(now, hold);
        }
        for shard in self.shards_where(|session| session.has_calls()) {
            for number in self.session(shard).numbers_where(|call| call.merged.iter().any(is_wanted)) {
                let commit = self.session(shard).get_mut(number).expect("it has just been listed");
                for caller in Vec::from_iter(commit.merged.extract_if(.., |caller| is_wanted(caller))) {
                    let ended = Call::new(wire::Call::default(), Some(caller));
                    self.tell_caller(&ended, Ending::Done(Err(Failure::Unknown(Code::Deadline.into()))));
                }
            }
        }
    }

    fn take_commit(&mut self, id: HoldId) -> Option<Box<Call>> {
        let (commit, due) = self.commits.end_interval(id)?;
        self.agenda.cancel(due, Timer::Commit(id));
        Some(commit)
    }

    /// Adds a commit to the one that waits, if there is one and it can stand for both.
    fn merge_commit(&mut self, deadline: Instant, id: HoldId, position: Position) -> Option<CallId> {
        let commit = self.commits.waiting(id)?;
        let Some(Kind::Commit(highest)) = &mut commit.wire.kind else { return None };
        let latest = commit.merged.last().or(commit.caller.as_ref())?;
        if position < *highest || deadline < latest.deadline || commit.merged.len() + 1 >= MAX_MERGED {
            return None;
        }
        *highest = position;
        self.last_call += 1;
        let caller = Caller { id: CallId(self.last_call), deadline };
        commit.merged.push(caller);
        self.queued.calls += 1;
        Some(caller.id)
    }

    /// Makes a commit that waits for the end of its hold's interval, if it may.
    fn keep_commit(
        &mut self,
        now: Instant,
        deadline: Instant,
        id: HoldId,
        position: Position,
    ) -> Option<CallId> {
        // A loan's commits renew it, end it, and decide which message a worker's death counts against.
        if self.loans.contains_key(&id) {
            return None;
        }
        let due = self.commits.join_interval(now, id)?;
        let mut commit = Call::new(self.holds[id.0 as usize].call(Kind::Commit(position)), None);
        let topic = self.cluster.as_ref()?.topic(&commit.wire.topic)?;
        if self.commits.waiting_for(&commit.wire.channel).is_some()
            || self.order.is_busy(&commit)
            || has_tight_limits(topic, self.config.window)
        {
            return None;
        }
        let caller = *commit.caller.insert(self.new_caller(deadline));
        self.queued.calls += 1;
        self.commits.keep(id, commit);
        self.agenda.set(due, Timer::Commit(id));
        Some(caller.id)
    }
}

/// Whether late commits might get sends refused. A limit on the whole topic is shared by any number of holds.
fn has_tight_limits(topic: &Topic, window: u32) -> bool {
    let is_below = |limit: u64, merged: u64| limit != 0 && limit < LIMIT_DIVISOR * merged;
    is_below(topic.max_unread_messages, MAX_MERGED as u64)
        || is_below(topic.max_unread_bytes, window.into())
        || is_below(topic.max_topic_unread_bytes, MAX_TOPIC_MERGED_BYTES)
}
