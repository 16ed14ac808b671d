//! Keeps the conversations of a topic that has a feed from workers that would not report their turns.

use runnel_model::ids::ConnectionId;
use runnel_proto::name::{DEFAULT, or_default};
use runnel_proto::wire::Call;
use runnel_proto::{Code, Error};

use crate::leader::context::LeaderContext;

/// For a join, a loan or a commit. The release that brought the feed is the first whose clients set `Hello.unpacks`.
#[inline]
pub fn check_reports(from: ConnectionId, call: &Call, cx: &LeaderContext) -> Result<(), Error> {
    if cx.local.clients.all.get(&from).is_none_or(|connection| connection.shared.unpacks()) {
        return Ok(());
    }
    let cluster = &cx.view.cluster;
    let topic = cluster
        .topic(&call.topic)
        .filter(|it| it.holds_turns && or_default(&call.group) == DEFAULT.as_bytes());
    match topic.and_then(|topic| cluster.feed_of(&topic.name)) {
        Some(feed) => {
            let why = format!("this server is too old to write events to {}; upgrade it", feed.name);
            Err(Error::new(Code::BadRequest, why))
        }
        None => Ok(()),
    }
}
