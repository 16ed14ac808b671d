//! What Runnel adds to the protocol under `/v1/topics/`: groups, and messages one by one.
//!
//! A hold is a lease, which is replicated and named by every offset of its reads. So here too a node keeps nothing.

mod calls;
mod hold;
mod reader;
mod renewal;
mod shapes;

use super::asked::{Asked, Family};
use super::live;
use crate::Problem;
pub use calls::CALLS;
pub use calls::make_call;
pub use reader::read;
pub use shapes::{bytes, lists_messages, sends};

/// The name of the call that a request makes, in place of what its method would do.
pub fn call(asked: &Asked) -> Result<Option<&str>, Problem> {
    if asked.family == Family::Topics { asked.parameter("call") } else { Ok(None) }
}

/// Whether a GET is one for [`read`].
pub fn is_own_read(asked: &Asked) -> Result<bool, Problem> {
    Ok(asked.family == Family::Topics
        && (lists_messages(asked)?
            || asked.parameter("group")?.is_some()
            || live::offset(asked)?.is_some_and(hold::is_held)))
}
