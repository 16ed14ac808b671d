//! Which channels a user's name covers. A purge deletes those, and an erasure takes them out of earlier backups.

use runnel_client::outbox_number;
use runnel_proto::name::TURNS_INDEX;
use runnel_proto::wire::{Cluster, Topic};

use crate::format::Names;

impl Names {
    /// All nodes of a restored cluster must leave out the same channels. Change this whenever [`Names::include`] does.
    pub const RULES: &str = "names-2";

    /// Whether they may cover any channel of a topic. A feed's channels are numbers, which have nothing to do with a user of that
    /// name, so a feed is covered only if it is named itself.
    pub fn cover_topic(&self, cluster: &Cluster, topic: &Topic) -> bool {
        let has_outputs_of =
            |named: &String| has_outputs(cluster, topic) && topic.name.strip_suffix(".output") == Some(named);
        match self.topics.is_empty() {
            true => !is_feed(cluster, topic),
            false => self.topics.iter().any(|named| *named == topic.name || has_outputs_of(named)),
        }
    }

    /// Whether they cover the channel with this name in one of the cluster's topics. An answer's output goes with its conversation.
    pub fn cover(&self, cluster: &Cluster, topic: &Topic, mut name: &[u8]) -> bool {
        if !self.cover_topic(cluster, topic) {
            return false;
        }
        if self.prefixes.is_empty() && self.channels.is_empty() {
            return !self.topics.is_empty();
        }
        if has_outputs(cluster, topic) {
            // An outbox has events of every user's turns, which the feed has yet to take.
            if outbox_number(name).is_some() {
                return false;
            }
            name = conversation_of(name).unwrap_or(name);
        }
        let is_below =
            |channel: &String| matches!(name.strip_prefix(channel.as_bytes()), Some([] | [b'/', ..]));
        self.prefixes.iter().any(|it| name.starts_with(it.as_bytes())) || self.channels.iter().any(is_below)
    }

    /// Whether a restore leaves a channel out: they cover it, or it is the index of a folder with a conversation that they may
    /// cover. The next list of that folder builds a new index from the conversations that are left.
    pub fn include(&self, cluster: &Cluster, topic: &Topic, name: &[u8]) -> bool {
        let indexed_folder = name.strip_suffix(TURNS_INDEX.as_bytes()).filter(|_| topic.holds_turns);
        let is_indexed =
            |named: &String| named.rsplit_once('/').is_some_and(|it| Some(it.0.as_bytes()) == indexed_folder);
        self.cover(cluster, topic, name)
            || self.prefixes.iter().chain(&self.channels).any(is_indexed) && self.cover_topic(cluster, topic)
    }
}

fn has_outputs(cluster: &Cluster, topic: &Topic) -> bool {
    topic.holds_turns && cluster.is_named_for_outputs(&topic.name)
}

fn is_feed(cluster: &Cluster, topic: &Topic) -> bool {
    let source = topic.name.strip_suffix(".feed").and_then(|name| cluster.topic(name.as_bytes()));
    !topic.holds_turns && source.is_some_and(|source| source.holds_turns)
}

/// An output's name is its conversation's, a slash and a fencing token.
fn conversation_of(output: &[u8]) -> Option<&[u8]> {
    let (conversation, token) = str::from_utf8(output).ok()?.rsplit_once('/')?;
    token.parse::<u64>().ok().map(|_| conversation.as_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn included<const N: usize>(words: [&[&str]; 3], channels: [(&str, &str); N]) -> [bool; N] {
        let [prefixes, named, topics] = words.map(|words| words.iter().map(|it| it.to_string()).collect());
        let names = Names { prefixes, channels: named, topics };
        let topics =
            [("a", false), ("b", false), ("chat", true), ("chat.output", true), ("chat.feed", false)];
        let topics =
            topics.map(|(name, holds_turns)| Topic { name: name.into(), holds_turns, ..Topic::default() });
        let cluster = Cluster { topics: topics.into(), ..Cluster::default() };
        channels.map(|(topic, name)| {
            names.include(&cluster, cluster.topic(topic.as_bytes()).unwrap(), name.as_bytes())
        })
    }

    #[test]
    fn names_include_only_what_they_name() {
        let channels = [("a", "ada"), ("a", "ada/1"), ("a", "adam"), ("b", "ada")];
        assert_eq!(included([&[], &[], &[]], channels), [false; 4]);
        assert_eq!(included([&["ada/"], &[], &[]], channels), [false, true, false, false]);
        assert_eq!(included([&[], &["ada"], &[]], channels), [true, true, false, true]);
        assert_eq!(included([&[], &["ada"], &["b"]], channels), [false, false, false, true]);
        assert_eq!(included([&[], &[], &["a"]], channels), [true, true, true, false]);
    }

    #[test]
    fn a_user_s_name_spares_the_feed_and_its_outboxes() {
        let channels =
            [("chat", "42"), ("chat.output", "42/7"), ("chat.feed", "42"), ("chat.output", ".feed-42")];
        assert_eq!(included([&["."], &["42"], &[]], channels), [true, true, false, false]);
        assert_eq!(included([&[], &["42"], &["chat.feed"]], channels), [false, false, true, false]);
    }

    #[test]
    fn an_output_goes_with_its_own_conversation_and_with_no_other() {
        let channels = [("chat.output", "ada/7"), ("chat.output", "ada/7/9")];
        assert_eq!(included([&["ada/"], &[], &[]], channels), [false, true]);
        assert_eq!(included([&[], &["ada/7"], &[]], channels), [false, true]);
        assert_eq!(included([&[], &["ada"], &[]], channels), [true, true]);
    }
}
