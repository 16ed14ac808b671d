//! Which messages of some channels an export has to send, and which of them the [scan](super::scan) has found.

use runnel_model::channel::{Key, Record};
use runnel_model::ids::TopicId;
use runnel_model::message::{NameHash, Stored};
use runnel_proto::Position;

/// It takes 32 bytes for each channel that holds messages, and a bit for each message.
#[derive(Default)]
pub struct Checklist {
    /// By rising life, once it is [sorted](Checklist::sort).
    channels: Vec<Channel>,
    ticks: Vec<u64>,
    messages: u32,
    ticked: u32,
}

struct Channel {
    life: u64,
    first_seq: u64,
    first_tick: u32,
    messages: u32,
    /// How many of those every group has committed.
    committed: u32,
    key_hash: u32,
}

/// One message of a checklist.
#[derive(Clone, Copy)]
pub struct Line {
    tick: u32,
    key_hash: u32,
    pub is_unread: bool,
}

fn hash(topic: TopicId, name: NameHash) -> u32 {
    topic.0 ^ name.0
}

impl Checklist {
    /// Adds the messages that a settled record holds, as far as their ticks fit into `most_bytes`.
    pub fn add(&mut self, key: Key, record: &Record, most_bytes: usize) {
        let (first_seq, most) = (record.first_local(), 8 * most_bytes as u64);
        let up_to = |seq: u64| (seq + 1).saturating_sub(first_seq).min(most) as u32;
        let (messages, committed) = (up_to(record.last), up_to(record.read_by_all()));
        if messages > 0 {
            let (life, first_tick, key_hash) =
                (record.life, self.messages, hash(key.topic, NameHash::of(key.name)));
            self.channels.push(Channel { life, first_seq, first_tick, messages, committed, key_hash });
            self.messages += messages;
            self.ticks.resize(self.messages.div_ceil(u64::BITS) as usize, 0);
        }
    }

    /// Call after the last [`Checklist::add`].
    pub fn sort(&mut self) {
        self.channels.sort_unstable_by_key(|channel| channel.life);
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.channels[..]) + size_of_val(&self.ticks[..])
    }

    pub fn unticked(&self) -> u32 {
        self.messages - self.ticked
    }

    /// `None` if the message is not on the list.
    pub fn find(&self, at: Position) -> Option<Line> {
        let channel = &self.channels[self.channels.binary_search_by_key(&at.life, |it| it.life).ok()?];
        let offset = at.seq.checked_sub(channel.first_seq).filter(|&it| it < channel.messages.into())? as u32;
        Some(Line {
            tick: channel.first_tick + offset,
            key_hash: channel.key_hash,
            is_unread: offset >= channel.committed,
        })
    }

    pub fn is_ticked(&self, line: Line) -> bool {
        self.ticks[(line.tick / u64::BITS) as usize] & 1 << (line.tick % u64::BITS) != 0
    }

    /// Gives false if the message has a tick already, or is listed under another key.
    pub fn tick(&mut self, line: Line, message: Stored) -> bool {
        let key_hash = hash(message.topic, message.name_hash());
        // An empty list may have replaced the one that the line is from.
        let is_due = self.unticked() > 0 && line.key_hash == key_hash && !self.is_ticked(line);
        if is_due {
            self.ticks[(line.tick / u64::BITS) as usize] |= 1 << (line.tick % u64::BITS);
            self.ticked += 1;
        }
        is_due
    }
}
