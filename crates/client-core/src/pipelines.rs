//! The unanswered sends of each channel, in the order in which the application made them.
//!
//! A send names the one before it in `Call.previous`, and the shard stores it only if that one was stored. So
//! when a send is refused, the client knows without asking that the sends behind it have had no effect and never
//! will. The channel then stays blocked until the application has been told, and for each sender until it has been
//! told itself, because a send that it makes in ignorance of its refusals would leave a hole. Appends count as sends throughout.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::Hash;

use bytes::Bytes;
use hashbrown::{Equivalent, HashMap};
use runnel_proto::{Code, Error, ShardId, name};

use super::agenda::{CallId, CallNumber};
use super::call::Call;
use super::channel::Channel;

/// 1 s: a failed send that the application has not looked at for this long is logged.
const UNSEEN_SWEEPS: u64 = 4;

/// A topic and a channel's name. The default topic has only its empty spelling here.
#[derive(Clone, Debug, Eq, Hash)]
#[expect(clippy::derived_hash_with_manual_eq, reason = "it compares the same fields")]
pub(crate) struct ChannelKey(Bytes, Bytes);

impl PartialEq for ChannelKey {
    fn eq(&self, other: &ChannelKey) -> bool {
        KeyOf(&self.0, &self.1).equivalent(other)
    }
}

impl ChannelKey {
    pub fn new(topic: &Bytes, channel: &Bytes) -> ChannelKey {
        let topic = if topic == name::DEFAULT { Bytes::new() } else { topic.clone() };
        ChannelKey(topic, channel.clone())
    }

    pub fn of(call: &Call) -> ChannelKey {
        ChannelKey::new(&call.wire.topic, &call.wire.channel)
    }
}

/// A [`ChannelKey`] for looking up, which hashes alike and counts no references.
#[derive(Hash)]
pub(crate) struct KeyOf<'a>(&'a [u8], &'a [u8]);

impl KeyOf<'_> {
    pub fn call(call: &Call) -> KeyOf<'_> {
        KeyOf(if call.wire.topic == name::DEFAULT { &[] } else { &call.wire.topic }, &call.wire.channel)
    }
}

impl Equivalent<ChannelKey> for KeyOf<'_> {
    fn equivalent(&self, key: &ChannelKey) -> bool {
        // Topics are short and often empty, and `memcmp` of an empty slice is very slow on some processors.
        self.1 == key.1 && self.0.iter().eq(&key.0)
    }
}

pub(crate) type ChannelMap<T> = HashMap<ChannelKey, T, foldhash::fast::RandomState>;

/// Who has made a send. To see one of a sender's refusals is to know that its later sends were refused too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Sender {
    /// A writer, or one stretch of a task that has no name. Any new send may be from the same task, so its refusals block
    /// all. The number is the writer's id, or that of the stretch's first send.
    Anyone(u64),
    /// A task or a thread.
    Task(u64),
}

/// Where the machine keeps a send. In a pipeline, the sends that have numbers come before those that have none.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Place {
    Unrouted,
    Throttled(ShardId),
    Numbered(ShardId, CallNumber),
}

/// One unanswered send.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Slot {
    pub id: CallId,
    pub sender: Sender,
    pub place: Place,
    /// Whether the send may be made again under a new number. It may not if the send before it ended as unknown,
    /// since it could then leave a hole, nor if the channel's deletion is behind it, since it would pass that.
    pub may_repeat: bool,
    /// Whether the send before it ended as unknown, so that only the shard can tell if this one may be stored.
    pub is_behind_unknown: bool,
}

#[derive(Debug, Default)]
struct Pipeline {
    /// Sorted by id.
    sends: VecDeque<Slot>,
    /// Sorted by id.
    blockers: Vec<Blocker>,
}

/// A refused send that the application has not been told of.
#[derive(Debug)]
struct Blocker {
    id: CallId,
    /// The error for the sends behind it.
    error: Error,
    /// The refusals that their senders do not know of and can still see, among this one and those that it caused.
    untold: BTreeSet<(Sender, CallId)>,
    /// Whether any of them has been seen.
    is_known: bool,
}

impl Blocker {
    fn untold_of(&self, sender: Sender) -> impl Iterator<Item = (Sender, CallId)> {
        self.untold.range((sender, CallId(0))..=(sender, CallId(u64::MAX))).copied()
    }

    fn blocks(&self, sender: Sender) -> bool {
        !self.is_known
            || matches!(self.untold.first(), Some((Sender::Anyone(_), _)))
            || self.untold_of(sender).next().is_some()
    }
}

/// A refused send that has not been reported.
#[derive(Clone, Debug)]
struct Unreported {
    key: ChannelKey,
    /// The send whose refusal caused this one's.
    cause: CallId,
    sender: Sender,
}

/// A failed send that is logged unless the application looks at it soon.
#[derive(Debug)]
struct Unseen {
    key: ChannelKey,
    error: Error,
    /// The sweep at which it is logged.
    due: u64,
}

impl Pipeline {
    fn index_of(&self, call: &Call) -> usize {
        let id = call.caller.expect("only the application makes sends").id;
        self.sends.binary_search_by_key(&id, |slot| slot.id).expect("a send is in its pipeline until it ends")
    }
}

#[derive(Debug, Default)]
pub(crate) struct Pipelines {
    /// Only the channels that have an unanswered send or are blocked. Nothing iterates over it.
    by_channel: ChannelMap<Pipeline>,
    unreported: BTreeMap<CallId, Unreported>,
    /// Without the sends that were refused only because of an earlier one.
    unseen: BTreeMap<CallId, Unseen>,
    sweeps: u64,
}

impl Pipelines {
    /// Adds a new send at the end of its channel's pipeline.
    pub fn push(&mut self, key: ChannelKey, id: CallId, sender: Sender) {
        let slot = Slot { id, sender, place: Place::Unrouted, may_repeat: true, is_behind_unknown: false };
        self.by_channel.entry(key).or_default().sends.push_back(slot);
    }

    /// Records a send's number, and returns the number of the send before it, or 0 if there is none.
    pub fn assign_number(&mut self, call: &Call, shard: ShardId, number: CallNumber) -> u64 {
        let (sends, index) = self.find(call);
        sends[index].place = Place::Numbered(shard, number);
        match index.checked_sub(1).map(|before| sends[before].place) {
            None => 0,
            Some(Place::Numbered(_, previous)) => previous.0,
            Some(_) => unreachable!("a channel's sends are numbered in order"),
        }
    }

    /// Records that a send waits in its shard's throttle, and returns the send before it.
    pub fn mark_throttled(&mut self, call: &Call, shard: ShardId) -> Option<CallId> {
        let (sends, index) = self.find(call);
        sends[index].place = Place::Throttled(shard);
        index.checked_sub(1).map(|before| sends[before].id)
    }

    /// A channel's unanswered sends, oldest first.
    pub fn sends(&self, key: &ChannelKey) -> Option<&VecDeque<Slot>> {
        self.by_channel.get(key).map(|pipeline| &pipeline.sends)
    }

    /// Where the latest of a channel's unanswered sends is.
    pub fn last_place(&self, channel: &Channel) -> Option<Place> {
        Some(self.by_channel.get(&KeyOf(&channel.topic, &channel.name))?.sends.back()?.place)
    }

    /// A send's slot, followed by the slots behind it that have numbers.
    pub fn numbered_from(&mut self, call: &Call) -> Vec<Slot> {
        let (sends, index) = self.find(call);
        sends.range(index..).take_while(|slot| matches!(slot.place, Place::Numbered(..))).copied().collect()
    }

    /// Forbids making any of a channel's routed sends again. Returns the first of them that is throttled.
    pub fn forbid_repeats(&mut self, key: &ChannelKey) -> Option<(ShardId, CallId)> {
        for slot in
            self.by_channel.get_mut(key)?.sends.iter_mut().take_while(|it| it.place != Place::Unrouted)
        {
            slot.may_repeat = false;
            if let Place::Throttled(shard) = slot.place {
                return Some((shard, slot.id));
            }
        }
        None
    }

    /// Removes a send that succeeded or ended as unknown, and returns the send behind it, with whether that
    /// is now the first.
    pub fn remove(&mut self, call: &Call, has_succeeded: bool) -> Option<(Slot, bool)> {
        let key = KeyOf::call(call);
        let pipeline = self.by_channel.get_mut(&key).expect("a send is in its pipeline until it ends");
        let index = pipeline.index_of(call);
        pipeline.sends.remove(index);
        if let Some(next) = pipeline.sends.get_mut(index) {
            next.may_repeat &= has_succeeded;
            next.is_behind_unknown |= !has_succeeded;
            return Some((*next, index == 0));
        }
        self.remove_if_idle(&key);
        None
    }

    /// Removes a refused send and all behind it, and blocks the channel. Returns the sends behind it, and the
    /// error to refuse them with.
    pub fn remove_refused(&mut self, call: &Call, cause: &Error) -> (VecDeque<Slot>, Error) {
        let (key, (sends, index)) = (ChannelKey::of(call), self.find(call));
        let mut behind = sends.split_off(index);
        let refused = behind.pop_front().expect("the send itself is first");
        self.block(&key, refused.id, refused.sender, cause);
        for slot in &behind {
            self.add_untold(slot.id, Unreported { key: key.clone(), cause: refused.id, sender: slot.sender });
        }
        (behind, error_behind(cause))
    }

    /// Refuses a channel's new sends until the refusal of this one has been reported.
    pub fn block(&mut self, key: &ChannelKey, refused: CallId, sender: Sender, cause: &Error) {
        let blocker =
            Blocker { id: refused, error: error_behind(cause), untold: BTreeSet::new(), is_known: false };
        let blockers = &mut self.by_channel.entry(key.clone()).or_default().blockers;
        blockers.insert(blockers.partition_point(|other| other.id < refused), blocker);
        self.add_untold(refused, Unreported { key: key.clone(), cause: refused, sender });
        self.watch(key.clone(), refused, cause);
    }

    /// Has a refusal keep its channel blocked, unless its cause has ceased to block it.
    fn add_untold(&mut self, id: CallId, refusal: Unreported) {
        if let Some(pipeline) = self.by_channel.get_mut(&refusal.key)
            && let Some(blocker) = pipeline.blockers.iter_mut().find(|blocker| blocker.id == refusal.cause)
        {
            blocker.untold.insert((refusal.sender, id));
            self.unreported.insert(id, refusal);
        }
    }

    /// Logs a send's failure later, unless the application has looked at it by then.
    pub fn watch(&mut self, key: ChannelKey, failed: CallId, error: &Error) {
        self.unseen.insert(failed, Unseen { key, error: error.clone(), due: self.sweeps + UNSEEN_SWEEPS });
    }

    pub fn sweep(&mut self) {
        self.sweeps += 1;
        self.log_unseen(self.sweeps);
    }

    /// Writes one line for all the failures that are due by a sweep, so that an outage does not flood the log.
    pub fn log_unseen(&mut self, due_by: u64) {
        let mut due = self.unseen.extract_if(.., |_, unseen| unseen.due <= due_by);
        if let Some((_, Unseen { key: ChannelKey(_, channel), error, .. })) = due.next() {
            let (channel, others) = (String::from_utf8_lossy(&channel), due.count());
            tracing::warn!(
                "a send to {channel:?} failed: {error}. Nobody has looked at this failure (or at {others} others). \
                 After a refusal, the channel's later sends are refused until the refused ones are awaited \
                 or dropped"
            );
        }
    }

    /// The error that a new send must be refused with, if its channel is blocked for its sender.
    pub fn refuse_if_blocked(&mut self, key: &ChannelKey, id: CallId, sender: Sender) -> Option<Error> {
        if self.unreported.is_empty() {
            return None;
        }
        let blocker = self.by_channel.get(key)?.blockers.iter().find(|blocker| blocker.blocks(sender))?;
        let error = blocker.error.clone();
        self.add_untold(id, Unreported { key: key.clone(), cause: blocker.id, sender });
        Some(error)
    }

    /// Has a wait stand for a writer's `failed` sends, of which it reports the `first`. To see its failure is to see theirs.
    pub fn report_through(&mut self, first: CallId, failed: &[CallId], wait: CallId) {
        if let Some(unseen) = self.unseen.remove(&first) {
            for send in failed {
                self.unseen.remove(send);
            }
            self.unseen.insert(wait, unseen);
        }
        // The first may have ended as unknown, and a later one have been refused.
        let refusals = failed.iter().filter_map(|send| self.unreported.get(send));
        if let Some(refusal) = refusals.min_by_key(|refusal| refusal.cause).cloned() {
            self.add_untold(wait, refusal);
        }
    }

    /// Forgets a call's refusal, if it had one. If the application saw it, that tells its sender of all the sender's
    /// refusals since the one that caused it. A cause blocks nothing once none of its refusals is untold.
    pub fn forget_refusal(&mut self, id: CallId, was_seen: bool) {
        if was_seen {
            self.unseen.remove(&id);
        }
        let Some(Unreported { key, cause, sender }) = self.unreported.remove(&id) else { return };
        let Some(Pipeline { blockers, .. }) = self.by_channel.get_mut(&key) else { return };
        let Some(index) = blockers.iter().position(|blocker| blocker.id == cause) else { return };
        if blockers[index].untold.remove(&(sender, id)) && was_seen {
            for blocker in &mut blockers[index..] {
                blocker.is_known = true;
                for told in Vec::from_iter(blocker.untold_of(sender)) {
                    blocker.untold.remove(&told);
                    self.unseen.remove(&told.1);
                }
                // Somebody else's refusal now blocks the channel, and the log must say so if that lasts.
                if let Some(&(_, next)) = blocker.untold.first() {
                    let (key, error, due) = (key.clone(), blocker.error.clone(), self.sweeps + UNSEEN_SWEEPS);
                    self.unseen.entry(next).or_insert(Unseen { key, error, due });
                }
            }
        }
        blockers.retain(|blocker| !blocker.untold.is_empty());
        self.remove_if_idle(&key);
    }

    fn find(&mut self, call: &Call) -> (&mut VecDeque<Slot>, usize) {
        let pipeline =
            self.by_channel.get_mut(&KeyOf::call(call)).expect("a send is in its pipeline until it ends");
        let index = pipeline.index_of(call);
        (&mut pipeline.sends, index)
    }

    fn remove_if_idle(&mut self, key: &(impl Hash + Equivalent<ChannelKey>)) {
        if self.by_channel.get(key).is_some_and(|it| it.sends.is_empty() && it.blockers.is_empty()) {
            self.by_channel.remove(key);
        }
    }
}

/// The error for the sends behind one that was refused with `cause`.
fn error_behind(cause: &Error) -> Error {
    match cause.code() {
        // These end all of the client's calls, so they are as true of the later sends.
        Code::Closed
        | Code::ClientCopied
        | Code::WrongCluster
        | Code::Unauthenticated
        | Code::TokenExpired
        | Code::EarlierSendRefused => cause.clone(),
        _ => Error {
            retry_after: cause.retry_after,
            caused_by: Some(cause.code),
            ..Error::new(
                Code::EarlierSendRefused,
                format!("an earlier send to the channel was refused: {cause}"),
            )
        },
    }
}
