//! Who is waiting for an answer.

use runnel_model::ids::{ConnectionId, SessionId};

use crate::context::Deadline;

/// One call. Its answer is dropped if the session has been bound again since, as `generation` shows.
#[derive(Clone, Copy, Debug)]
pub struct ReplyTo {
    pub connection: ConnectionId,
    pub session: SessionId,
    pub generation: u64,
    pub number: u64,
    pub deadline: Deadline,
}

/// A follow's connection, and a number that the leader will not soon use again.
pub type FollowId = (ConnectionId, u32);
