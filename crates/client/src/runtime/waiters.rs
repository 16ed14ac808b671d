//! Who waits for each call, hold and member: a future, the inbox, or nobody.
//!
//! An idle hold costs one slot in a table. The inbox's queue names holds and does not contain their
//! messages, which stay in the machine, where a suspension can still hold them back.

use std::collections::{BTreeMap, VecDeque};
use std::task::{Poll, Waker};

use foldhash::HashMap;

use super::clock::Patience;
use super::pending::Check;
use crate::protocol::{CallId, Ending, HoldId, MemberId, TailId};

/// Room in the inbox beyond this is given back once a burst has passed.
const SPARE_ENTRIES: usize = 256;

/// A hold with a backlog gets a turn after this many other entries at the latest, so that it cannot starve.
const MAX_OVERTAKES: u32 = 8;

/// A backlog of more messages than this can get extra turns.
const SHORT_BACKLOG: usize = 8;

/// A call whose ending, or a member whose loans, go to the inbox.
#[derive(Clone, Copy, Debug)]
pub(super) struct Tagged {
    pub tag: u64,
    /// What a hold inherits, if one comes of it.
    pub patience: Patience,
    /// Applied to the call's answer before the inbox gives it out.
    pub check: Check,
}

#[derive(Debug)]
enum Waiter {
    Future(Waker),
    Inbox(Tagged),
    /// The call has ended, and its future has not been polled since.
    Ended(Ending),
}

/// Calls with consecutive ids, whose future is woken when the last has ended.
#[derive(Debug)]
struct Group {
    endings: Vec<Option<Ending>>,
    unanswered: usize,
    waker: Waker,
}

#[derive(Clone, Debug)]
enum Reader {
    Future(Waker),
    Inbox(u64),
}

impl Reader {
    fn nobody() -> Reader {
        Reader::Future(Waker::noop().clone())
    }
}

/// What the inbox has to look at.
#[derive(Debug)]
pub(super) enum Entry {
    Ended(CallId, Tagged, Ending),
    Readable(HoldId),
    /// The hold stays where it is among the backlogs.
    ExtraTurn(HoldId),
    Lent(MemberId),
}

/// A hold from which the inbox has taken an event.
#[derive(Clone, Copy, Debug)]
pub(super) struct Served {
    pub hold: HoldId,
    pub keeps_place: bool,
}

#[derive(Debug, Default)]
pub(super) struct Waiters {
    /// Without the calls whose futures were dropped.
    calls: HashMap<CallId, Waiter>,
    /// By the id of each one's first call.
    groups: BTreeMap<CallId, Group>,
    /// Indexed by `HoldId`.
    readers: Vec<Reader>,
    pub tails: HashMap<TailId, Waker>,
    members: BTreeMap<MemberId, Waker>,
    tagged_members: BTreeMap<MemberId, Tagged>,
    inbox: VecDeque<Entry>,
    /// Holds that still had events after their last turn. The entries in `inbox` go first.
    backlogs: VecDeque<HoldId>,
    /// The longest of those, as far as their turns have shown. With equal turns alone, a fast channel would stay behind
    /// until all others had caught up, which at a load of 95% takes twenty times as long as the pause that began it.
    longest: Option<HoldId>,
    is_longest_next: bool,
    /// Under the present lock.
    pub just_served: Option<Served>,
    /// How many entries have gone ahead of the first of `backlogs`.
    overtakes: u32,
    inbox_wakers: Vec<Waker>,
}

impl Waiters {
    pub fn expect(&mut self, call: CallId) {
        self.calls.insert(call, Waiter::Future(Waker::noop().clone()));
    }

    /// Passes an ending to whoever waits for it, or returns it if nobody does.
    pub fn end(&mut self, call: CallId, ending: Ending, woken: &mut impl Extend<Waker>) -> Option<Ending> {
        match self.calls.remove(&call) {
            Some(Waiter::Future(waker)) => {
                self.calls.insert(call, Waiter::Ended(ending));
                woken.extend([waker]);
            }
            Some(Waiter::Inbox(tag)) => self.inbox.push_back(Entry::Ended(call, tag, ending)),
            Some(Waiter::Ended(_)) => unreachable!("a call ends once"),
            None => return self.end_in_group(call, ending, woken),
        }
        None
    }

    /// `endings` has an empty place for each call.
    pub fn expect_group(&mut self, first: CallId, endings: Vec<Option<Ending>>) {
        self.groups.insert(first, Group { unanswered: endings.len(), endings, waker: Waker::noop().clone() });
    }

    fn end_in_group(
        &mut self,
        call: CallId,
        ending: Ending,
        woken: &mut impl Extend<Waker>,
    ) -> Option<Ending> {
        let Some((first, group)) = self.groups.range_mut(..=call).next_back() else { return Some(ending) };
        let place = usize::try_from(call.0 - first.0).ok().and_then(|at| group.endings.get_mut(at));
        let Some(place) = place else { return Some(ending) };
        *place = Some(ending);
        group.unanswered -= 1;
        if group.unanswered == 0 {
            woken.extend([group.waker.clone()]);
        }
        None
    }

    pub fn poll_group(&mut self, first: CallId, waker: &Waker) -> Poll<Vec<Option<Ending>>> {
        if let Some(group) = self.groups.get_mut(&first).filter(|group| group.unanswered > 0) {
            group.waker.clone_from(waker);
            return Poll::Pending;
        }
        Poll::Ready(self.forget_group(first))
    }

    /// Stops waiting for a group, and returns the endings that it has had.
    pub fn forget_group(&mut self, first: CallId) -> Vec<Option<Ending>> {
        self.groups.remove(&first).expect("a group is waited for until its future has finished").endings
    }

    /// Gives back the room that a burst of calls has left.
    pub fn shrink(&mut self) {
        self.calls.shrink_to(SPARE_ENTRIES + 4 * self.calls.len());
    }

    pub fn poll_call(&mut self, call: CallId, waker: &Waker) -> Poll<Ending> {
        if let Some(Waiter::Future(known)) = self.calls.get_mut(&call) {
            known.clone_from(waker);
            return Poll::Pending;
        }
        Poll::Ready(self.forget(call).expect("a call is waited for until its future has finished"))
    }

    /// Stops waiting for a call, and returns its ending if it has had one.
    pub fn forget(&mut self, call: CallId) -> Option<Ending> {
        match self.calls.remove(&call)? {
            Waiter::Ended(ending) => Some(ending),
            Waiter::Future(_) | Waiter::Inbox(_) => None,
        }
    }

    pub fn tag_call(&mut self, call: CallId, tag: Tagged) {
        if let Some(Waiter::Ended(ending)) = self.calls.insert(call, Waiter::Inbox(tag)) {
            self.calls.remove(&call);
            self.inbox.push_back(Entry::Ended(call, tag, ending));
        }
    }

    pub fn readable(&mut self, hold: HoldId, woken: &mut impl Extend<Waker>) {
        let served = self.just_served.filter(|served| served.hold == hold);
        match self.reader(hold) {
            Reader::Future(waker) => woken.extend([std::mem::replace(waker, Waker::noop().clone())]),
            Reader::Inbox(_) if served.is_some_and(|served| served.keeps_place) => {}
            Reader::Inbox(_) if served.is_some() => self.backlogs.push_back(hold),
            Reader::Inbox(_) => self.inbox.push_back(Entry::Readable(hold)),
        }
    }

    pub fn wait_for_hold(&mut self, hold: HoldId, waker: &Waker) {
        if let Reader::Future(known) = self.reader(hold) {
            known.clone_from(waker);
        }
    }

    /// Sends a hold's events to the inbox from now on.
    pub fn tag_hold(&mut self, hold: HoldId, tag: u64) {
        *self.reader(hold) = Reader::Inbox(tag);
        // Whatever arrived with the answer to the attach has waited its turn already.
        self.inbox.push_front(Entry::Readable(hold));
    }

    /// `None` if the hold has been let go of since it was queued.
    pub fn tag_of(&mut self, hold: HoldId) -> Option<u64> {
        if let Reader::Inbox(tag) = self.reader(hold) { Some(*tag) } else { None }
    }

    pub fn forget_hold(&mut self, hold: HoldId) {
        *self.reader(hold) = Reader::nobody();
        self.longest.take_if(|longest| *longest == hold);
    }

    pub fn lent(&mut self, member: MemberId, woken: &mut impl Extend<Waker>) {
        if self.tagged_members.contains_key(&member) {
            self.inbox.push_back(Entry::Lent(member));
        }
        woken.extend(self.members.remove(&member));
    }

    pub fn wait_for_member(&mut self, member: MemberId, waker: &Waker) {
        self.members.insert(member, waker.clone());
    }

    /// Sends a member's loans to the inbox from now on.
    pub fn tag_member(&mut self, member: MemberId, tag: u64, patience: Patience) {
        self.tagged_members.insert(member, Tagged { tag, patience, check: Ok });
        self.inbox.push_back(Entry::Lent(member));
    }

    /// `None` if the member has been forgotten since it was queued.
    pub fn tag_of_member(&self, member: MemberId) -> Option<Tagged> {
        self.tagged_members.get(&member).copied()
    }

    pub fn forget_member(&mut self, member: MemberId) {
        self.members.remove(&member);
        self.tagged_members.remove(&member);
    }

    /// `buffered` gives the number of messages that a tagged hold has.
    pub fn next_entry(&mut self, buffered: impl Fn(HoldId) -> usize) -> Option<Entry> {
        if !self.backlogs.is_empty() && (self.inbox.is_empty() || self.overtakes >= MAX_OVERTAKES) {
            self.overtakes = 0;
            return self.next_backlog(buffered);
        }
        self.overtakes += u32::from(!self.backlogs.is_empty());
        let entry = self.inbox.pop_front();
        if entry.is_none() {
            self.inbox.shrink_to(SPARE_ENTRIES);
            self.backlogs.shrink_to(SPARE_ENTRIES);
        }
        entry
    }

    fn next_backlog(&mut self, buffered: impl Fn(HoldId) -> usize) -> Option<Entry> {
        self.longest.take_if(|longest| buffered(*longest) <= SHORT_BACKLOG);
        if std::mem::take(&mut self.is_longest_next) && self.longest.is_some() {
            return self.longest.map(Entry::ExtraTurn);
        }
        let hold = self.backlogs.pop_front()?;
        if self.tag_of(hold).is_some() && buffered(hold) > self.longest.map_or(SHORT_BACKLOG, &buffered) {
            self.longest = Some(hold);
        }
        self.is_longest_next = true;
        Some(Entry::Readable(hold))
    }

    pub fn wait_for_inbox(&mut self, waker: &Waker) {
        if !self.inbox_wakers.iter().any(|known| known.will_wake(waker)) {
            self.inbox_wakers.push(waker.clone());
        }
    }

    /// Wakes those who wait for the inbox, if they have anything to find.
    pub fn wake_inbox(&mut self, is_closed: bool, woken: &mut impl Extend<Waker>) {
        if is_closed || !self.inbox.is_empty() || !self.backlogs.is_empty() {
            woken.extend(self.inbox_wakers.drain(..));
        }
    }

    fn reader(&mut self, hold: HoldId) -> &mut Reader {
        let index = hold.0 as usize;
        if index >= self.readers.len() {
            self.readers.resize(index + 1, Reader::nobody());
        }
        &mut self.readers[index]
    }
}
