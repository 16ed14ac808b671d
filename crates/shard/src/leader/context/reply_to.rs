//! Who is waiting for an answer.

use runnel_model::ids::{ConnectionId, SessionId, SubjectId};

use crate::context::{Deadline, Pinner};
use crate::leader::delivery::redaction::Redaction;

/// One call. Its answer is dropped if the session has been bound again since, as `generation` shows.
#[derive(Clone, Copy, Debug)]
pub struct ReplyTo {
    pub connection: ConnectionId,
    pub session: SessionId,
    pub generation: u64,
    pub number: u64,
    pub deadline: Deadline,
    pub redaction: Redaction,
    /// The subject that the call counts against.
    pub subject: SubjectId,
}

impl ReplyTo {
    pub fn pinner(&self) -> Pinner {
        Pinner { connection: self.connection, subject: self.subject }
    }
}

/// Names a follow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct FollowId {
    pub connection: ConnectionId,
    /// The leader will not soon use it again.
    pub number: u32,
}
