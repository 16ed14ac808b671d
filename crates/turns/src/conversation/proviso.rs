//! Keeps a request that has been held up, as in a frozen server, out of a conversation that it was not meant for.
//!
//! A deletion forgets the ids that tell a repeat, and no server can tell how old a request is. Its sender can, so the
//! request names the conversation that its sender has seen, or else the time at which its sender stops waiting for it.
//! A sender that is still there hears of an unmet proviso, and asks again with another.

use runnel_client_core::{Failure, Outcome};
use runnel_proto::Code;
use runnel_proto::wire::Append;
use serde::{Deserialize, Serialize};

use super::Conversation;
use super::view::Cursor;
use crate::io::{Io, refused};
use crate::topic::Topic;

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Proviso {
    /// Holds until this turn's conversation is deleted.
    Seen(Cursor),
    /// Holds until this time, in milliseconds since the Unix epoch.
    NotAfter(u64),
}

/// The answer to a request whose proviso is unmet, which a route passes on as it is.
#[derive(Serialize)]
pub struct Unmet {
    detail: String,
    /// The present, on the clock that judges `not_after`.
    time: u64,
}

impl Proviso {
    /// Has the broker judge it, since this server may freeze after its own check.
    pub(super) fn bind(self, append: Append, io: &Io) -> Append {
        match self {
            Proviso::Seen(cursor) => Append { expected_life: cursor.position.life, ..append },
            Proviso::NotAfter(time) if io.knows_time() => Append { not_after: time, ..append },
            // A token that may only send is not told the cluster's time, so the sender has this host's.
            Proviso::NotAfter(_) => append,
        }
    }

    /// Judges it by what has just been loaded. Without the right to read, it leaves the life to the broker.
    pub(super) fn check(self, conversation: &Conversation, may_read: bool) -> Outcome<()> {
        let is_met = match self {
            Proviso::Seen(cursor) => {
                !may_read || cursor.position.life == conversation.transcript.position.life
            }
            Proviso::NotAfter(time) => conversation.topic.io.time() <= time,
        };
        if is_met { Ok(()) } else { Err(self.refusal()) }
    }

    pub(super) fn refusal(self) -> Failure {
        let why = match self {
            Proviso::Seen(_) => "the conversation that the request has `seen` has been deleted",
            Proviso::NotAfter(_) => "the request has come later than its `not_after`",
        };
        refused(Code::WrongPosition, why)
    }
}

/// Turns the refusal of a write's proviso into its answer.
pub async fn answer(topic: Topic, write: impl Future<Output = Outcome<()>>) -> Outcome<Option<Unmet>> {
    match write.await {
        Err(Failure::Refused(error)) if error.code() == Code::WrongPosition => {
            Ok(Some(Unmet { detail: error.message, time: topic.io.time() }))
        }
        outcome => outcome.map(|()| None),
    }
}
