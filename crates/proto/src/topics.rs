//! The topics in the cluster's description. They lie in the order of their ids, and an index finds them by name.

use prost::Message;

use crate::name;
use crate::wire::{Cluster, Removal, Topic, TopicIndex};

/// Every call looks up its topic. Among so few, to try all is the fastest way.
const MAX_UNINDEXED: usize = 8;

impl Cluster {
    /// Whether a topic that holds turns has their outputs, and not their conversations.
    pub fn is_named_for_outputs(&self, topic: &str) -> bool {
        topic.ends_with(".output")
            && !self.topic(format!("{topic}.output").as_bytes()).is_some_and(|own| own.holds_turns)
    }

    /// The topic that gets the events of this one's turns, if that feed is on.
    pub fn feed_of(&self, topic: &str) -> Option<&Topic> {
        self.topic(format!("{topic}.feed").as_bytes())
            .filter(|feed| !feed.holds_turns && !feed.groups.is_empty())
    }

    /// A topic by its name, where empty means the default.
    #[inline]
    pub fn topic(&self, name: &[u8]) -> Option<&Topic> {
        let name = name::or_default(name);
        match &self.topic_index {
            None => self.topics.iter().find(|topic| topic.name.as_bytes() == name),
            Some(index) => self.topics.get(index.by_name[index.rank(&self.topics, name).ok()?] as usize),
        }
    }

    /// A topic by its id.
    pub fn topic_with_id(&self, id: u32) -> Option<&Topic> {
        self.place_of_topic(id).ok().map(|at| &self.topics[at])
    }

    /// The [`Topic::settings_bytes`] of all topics.
    pub fn topics_bytes(&self) -> u64 {
        self.topic_index
            .as_ref()
            .map_or_else(|| self.topics.iter().map(Topic::settings_bytes).sum(), |index| index.bytes)
    }

    /// Replaces all topics with others, which must be in the order of their ids.
    pub fn set_topics(&mut self, topics: Vec<Topic>) {
        self.topics = topics;
        self.index_topics();
    }

    /// Creates or changes a topic in the present version.
    pub fn change_topic(&mut self, topic: Topic) {
        if self.topic_with_id(topic.id) != Some(&topic) {
            self.topics_version = self.version;
            self.put_topic(Topic { changed_version: self.version, ..topic });
        }
    }

    /// Deletes a topic in the present version.
    pub fn delete_topic(&mut self, id: u32) {
        self.topics_version = self.version;
        self.remove_topic(id);
        self.note_removal(Removal { version: self.version, topic: id, ..Removal::default() });
    }

    pub(crate) fn put_topic(&mut self, topic: Topic) {
        match (self.place_of_topic(topic.id), &mut self.topic_index) {
            (Ok(at), Some(index)) => {
                index.bytes =
                    (index.bytes + topic.settings_bytes()).saturating_sub(self.topics[at].settings_bytes());
                self.topics[at] = topic;
            }
            (Ok(at), None) => self.topics[at] = topic,
            (Err(at), Some(index)) if at == self.topics.len() => {
                let (Ok(rank) | Err(rank)) = index.rank(&self.topics, topic.name.as_bytes());
                index.by_name.insert(rank, at as u32);
                index.bytes += topic.settings_bytes();
                self.topics.push(topic);
            }
            (Err(at), _) => {
                self.topics.insert(at, topic);
                self.index_topics();
            }
        }
    }

    pub(crate) fn remove_topic(&mut self, id: u32) {
        let Ok(at) = self.place_of_topic(id) else { return };
        let topic = self.topics.remove(at);
        self.topic_index.take_if(|_| self.topics.len() <= MAX_UNINDEXED);
        if let Some(index) = &mut self.topic_index {
            index.bytes = index.bytes.saturating_sub(topic.settings_bytes());
            index.by_name.retain(|&place| place != at as u32);
            index.by_name.iter_mut().for_each(|place| *place -= u32::from(*place > at as u32));
        }
    }

    fn place_of_topic(&self, id: u32) -> Result<usize, usize> {
        self.topics.binary_search_by_key(&id, |topic| topic.id)
    }

    fn index_topics(&mut self) {
        self.topic_index = (self.topics.len() > MAX_UNINDEXED).then(|| {
            let mut by_name = Vec::from_iter(0..self.topics.len() as u32);
            by_name.sort_by_key(|&place| &self.topics[place as usize].name);
            TopicIndex { by_name, bytes: self.topics.iter().map(Topic::settings_bytes).sum() }
        });
    }
}

impl TopicIndex {
    /// Where a name is in `by_name`, or else where it belongs.
    fn rank(&self, topics: &[Topic], name: &[u8]) -> Result<usize, usize> {
        let name_at = |&place: &u32| topics.get(place as usize).map(|topic| topic.name.as_bytes());
        self.by_name.binary_search_by_key(&Some(name), name_at)
    }
}

impl Topic {
    /// Whether it limits what all shards together hold of it.
    pub fn has_total_limit(&self) -> bool {
        self.max_channels != 0 || self.max_topic_unread_bytes != 0
    }

    /// The encoded size of its name and settings. Its stamp is left out, since replicas may differ in the stamps of
    /// what changed before their release stamped anything.
    pub fn settings_bytes(&self) -> u64 {
        let stamp = Topic { changed_version: self.changed_version, ..Topic::default() };
        (self.encoded_len() - stamp.encoded_len()) as u64
    }
}
