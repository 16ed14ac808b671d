//! What the console and the metrics know of turns, which use unread messages differently from a queue.
//!
//! A turn's message stays unread until its answer has ended. The answer's text goes to a channel of another topic, and
//! is unread until the conversation has a copy. Both concern only the group `default`. See `docs/reference/turns-reference.md`.

use runnel_client::Cluster;
use runnel_proto::name::TURNS_INDEX;
use serde::Serialize;

/// The group in which the workers of turns commit.
pub const GROUP: &str = "default";

/// What a topic's channels are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Plain,
    Conversations,
    /// Each has the text of one attempt at a turn, and is named `CONVERSATION/EPOCH`.
    Outputs,
}

impl Role {
    pub fn of(cluster: &Cluster, topic: &str) -> Role {
        if !cluster.topic(topic.as_bytes()).is_some_and(|topic| topic.holds_turns) {
            Role::Plain
        } else if cluster.is_named_for_outputs(topic) {
            Role::Outputs
        } else {
            Role::Conversations
        }
    }

    /// Whether a channel of such a topic lists a folder's conversations.
    pub fn is_index(self, name: &[u8]) -> bool {
        self == Role::Conversations && name.ends_with(TURNS_INDEX.as_bytes())
    }

    /// Any other group of a topic of turns reads it as a plain topic.
    pub fn for_group(self, group: &str) -> Role {
        if group == GROUP { self } else { Role::Plain }
    }
}
