//! What a leader is told while an entry is applied.

use bytes::Bytes;
use runnel_model::channel::Record;
use runnel_model::command::{Action, Origin};
use runnel_model::counters::Counters;
use runnel_model::ids::{GroupId, SessionId, TopicId};
use runnel_proto::Token;

use crate::prefetch::Stage;
use crate::state::{Outcome, SlotId, State};

/// A call that has just been applied.
pub struct Applied<'a> {
    pub origin: Origin,
    pub action: Action<'a>,
    pub outcome: Outcome,
    /// Absent for a call that names no channel.
    pub subject: Option<Subject<'a>>,
    /// Whether it began the channel's life.
    pub is_birth: bool,
    /// How many messages a commit has moved its group past.
    pub newly_committed: u64,
    /// Whether the call's group awaited parking before it. Only then can a commit let deliveries go on.
    pub was_crash_looping: bool,
    /// The session and the fencing token that had the channel before the call, if the call replaced them.
    pub displaced: Option<(SessionId, Token)>,
    /// The entry that `action` borrows from.
    pub entry: &'a Bytes,
}

impl<'a> Applied<'a> {
    /// A call that has begun no life, and has had to do with no hold.
    #[inline]
    pub(super) fn plain(
        origin: Origin,
        action: Action<'a>,
        outcome: Outcome,
        subject: Option<Subject<'a>>,
        entry: &'a Bytes,
    ) -> Applied<'a> {
        Applied {
            origin,
            action,
            outcome,
            subject,
            is_birth: false,
            was_crash_looping: false,
            displaced: None,
            newly_committed: 0,
            entry,
        }
    }
}

/// A channel as a call has left it.
#[derive(Clone, Copy)]
pub struct Subject<'a> {
    pub slot: SlotId,
    pub record: &'a Record,
}

/// What a command that is no call has been applied to a channel for. It may have found nothing to change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Amendment {
    /// A loan has been ended, or the record has only been written again for a recount.
    Recalled,
    /// A worker's death has cost a message an attempt. Its verdict is the summary's last.
    DeathCounted,
    /// Such an attempt has been taken back.
    Acquitted,
    /// A lease lasts longer.
    LeaseRenewed,
    /// The record has been written for the first time in an era, which may have moved its resume times.
    Retimed,
    /// A stamp has been split for a new `history`.
    StampSplit,
    /// Some messages are in the bucket.
    Archived,
    /// So many bytes of trimmed messages count no more.
    Discounted(u64),
}

/// Watches entries being applied, as a leader does. It may pin slots, and changes nothing else.
pub trait Observer {
    fn counters(&mut self) -> &mut Counters;
    /// A call of this session to this slot comes soon. The bytes are its message, or all of it.
    #[inline(always)]
    fn expect(&mut self, _: &State, _: Stage, _: (SessionId, SlotId), _bytes: &[u8]) {}
    /// The table may not have the call's record meanwhile, so take that from [`Applied::subject`].
    fn call_applied(&mut self, state: &mut State, applied: Applied);
    /// Takes the place of [`Observer::call_applied`] for some sends, each of which has added a message behind an unread one.
    #[inline(always)]
    fn sent(&mut self, _: &mut State, _: Origin, _: Subject, _message: &[u8], _entry: &Bytes) {}
    fn channel_amended(&mut self, _: &mut State, _: Subject, _: Amendment) {}
    /// All of a topic's stamps have been split for the `history` that began with this era.
    fn stamps_split(&mut self, _: &mut State, _: TopicId, _era: u32) {}
    /// Topics have new settings, or new eras for the clock's sake.
    fn topics_changed(&mut self, _: &mut State, _removed: &[GroupId]) {}
}

impl Observer for Counters {
    fn counters(&mut self) -> &mut Counters {
        self
    }

    fn call_applied(&mut self, _: &mut State, _: Applied) {}
}
