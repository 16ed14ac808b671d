//! Keeps a delete from taking turns of which their feed has not been told.

use runnel_proto::name::{MAX_CONVERSATION_BYTES, TURNS_INDEX};
use runnel_proto::wire::{Call, Cluster, Delete};
use runnel_proto::{Code, Error};

/// A broker cannot write a feed's events. Whoever has written them says in `expected_last` how far they go.
pub fn check_delete(cluster: &Cluster, call: &Call, delete: &Delete) -> Result<(), Error> {
    let is_conversation = str::from_utf8(&call.channel)
        .is_ok_and(|name| name.len() <= MAX_CONVERSATION_BYTES && !name.ends_with(TURNS_INDEX));
    let topic = cluster.topic(&call.topic).filter(|topic| topic.holds_turns && is_conversation);
    match topic.and_then(|topic| cluster.feed_of(&topic.name)) {
        Some(feed) if delete.expected_last.is_none() => {
            let why = format!(
                "a plain delete would write no event to {}; use `turns.delete` or `runnel channel delete`",
                feed.name
            );
            Err(Error::new(Code::BadRequest, why))
        }
        _ => Ok(()),
    }
}
