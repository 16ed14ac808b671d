//! Which messages of some channels an export has to send, and which of them the [scan](super::scan) has found.

use runnel_model::channel::{Key, Record};
use runnel_proto::Position;
use xxhash_rust::xxh3::xxh3_64_with_seed;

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

fn hash(key: Key) -> u32 {
    xxh3_64_with_seed(key.name, key.topic.0.into()) as u32
}

impl Checklist {
    /// Adds the messages that a settled record holds, as far as their ticks fit into `most_bytes`.
    pub fn add(&mut self, key: Key, record: &Record, most_bytes: usize) {
        let (first_seq, most) = (record.first(), 8 * most_bytes as u64);
        let up_to = |seq: u64| (seq + 1).saturating_sub(first_seq).min(most) as u32;
        let (messages, committed) = (up_to(record.last), up_to(record.read_by_all()));
        if messages > 0 {
            let (life, first_tick, key_hash) = (record.life, self.messages, hash(key));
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
    pub fn is_ticked(&self, at: Position) -> Option<bool> {
        self.find(at).map(|(_, tick)| self.ticks[tick / 64] & 1 << (tick % 64) != 0)
    }

    /// Ticks a message off, and says whether it is unread. `None` if it has a tick, or is not listed under this key.
    pub fn tick(&mut self, at: Position, key: Key) -> Option<bool> {
        let (channel, tick) = self.find(at).filter(|(channel, _)| channel.key_hash == hash(key))?;
        let is_unread = at.seq - channel.first_seq >= channel.committed.into();
        let (word, bit) = (&mut self.ticks[tick / 64], 1 << (tick % 64));
        if *word & bit != 0 {
            return None;
        }
        *word |= bit;
        self.ticked += 1;
        Some(is_unread)
    }

    fn find(&self, at: Position) -> Option<(&Channel, usize)> {
        let channel = &self.channels[self.channels.binary_search_by_key(&at.life, |it| it.life).ok()?];
        let offset = at.seq.checked_sub(channel.first_seq).filter(|&it| it < channel.messages.into())?;
        Some((channel, channel.first_tick as usize + offset as usize))
    }
}
