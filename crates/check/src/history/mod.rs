//! What clients saw, as Rust types and as lines of JSON.
//!
//! A verdict is only as good as its history, so a recorder keeps to these rules:
//!
//! - A channel is recorded whole or not at all: every call on it that changes something, by every
//!   client, from before its first send.
//! - No two sends to a channel have the same [`Body`], unless all but one were refused.
//! - A call's `start` is read before it is made and its `end` after it is answered.
//! - One task takes a hold's deliveries, records them in that order, and reads the `start` of the
//!   hold's `suspend` and `fail` calls with no delivery taken between that and the call.
//!
//! Otherwise events may come in any order, so the files of several recorders can be concatenated.
//! The read-back after healing is made of ordinary [`Operation::Read`] and [`Operation::Inspect`] calls.

mod call;
mod event;
mod values;
mod writer;

pub use call::{
    Actor, Attached, Call, GroupState, Inspection, Message, Operation, Outcome, Page, Paused, ReadStart,
    Sent, SuspendEnd,
};
pub use event::{
    Delivery, Event, FORMAT, Fault, FaultKind, HandBack, Header, HoldEnd, HoldEndReason, Join, Stall, Topic,
};
pub use values::{Body, HoldId, Name, Time};
pub use writer::{Clock, Writer};
