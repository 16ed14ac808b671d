//! The stored conversations. Their names and bodies follow from their numbers, so nothing of a message is remembered.

use bytes::Bytes;
use runnel_client::{Channel, Message};

use super::Spec;
use crate::audit::SendNumber;
use crate::audit::body::{self, Key};

pub struct Conversations {
    topic: Bytes,
    seed: u64,
    /// How many messages each has.
    pub lengths: Vec<u32>,
}

impl Conversations {
    pub fn new(spec: &Spec, seed: u64) -> Conversations {
        let lengths = spec.conversations.values().flat_map(|group| group.lengths()).collect();
        let topic = spec.topic.clone().unwrap_or_else(|| "default".into()).into();
        Conversations { topic, seed: body::scramble(!seed), lengths }
    }

    fn key(&self, conversation: usize) -> Key {
        Key(body::scramble(self.seed.wrapping_add(conversation as u64)))
    }

    /// Its name has 40 bytes, like those of the ordinary load.
    pub fn channel(&self, conversation: usize) -> Channel {
        let Key(key) = self.key(conversation);
        Channel::new(format!("history-{key:016x}{:016x}", body::scramble(key))).in_topic(self.topic.clone())
    }

    pub fn body(&self, conversation: usize, seq: u32, bytes: usize) -> Bytes {
        body::make(self.key(conversation), SendNumber(seq), bytes)
    }

    /// Whether a message is, bit for bit, the one that was sent as `seq`. If not, gives the violation.
    pub fn check(&self, conversation: usize, seq: u32, message: &Message) -> Result<(), String> {
        let what = match body::check(self.key(conversation), &message.body) {
            Ok(SendNumber(sent)) if sent == seq && message.position.seq == u64::from(seq) => return Ok(()),
            Ok(SendNumber(sent)) => {
                format!("message {sent} came at {}, in the place of {seq}", message.position)
            }
            Err(violation) => violation.what,
        };
        Err(format!("{}: {what}", self.channel(conversation).name()))
    }
}

#[cfg(test)]
mod tests {
    use runnel_client::Position;

    use super::*;

    #[test]
    fn only_the_right_body_at_the_right_position_passes() {
        let all = Conversations { topic: Bytes::new(), seed: 1, lengths: vec![] };
        let passes = |body, seq| {
            let message =
                Message { position: Position::new(1, seq), time: 0, body, headers: vec![], round: 0 };
            all.check(7, 2, &message).is_ok()
        };
        assert!(passes(all.body(7, 2, 50), 2));
        assert!(!passes(all.body(7, 2, 50), 3) && !passes(all.body(7, 3, 50), 2));
        assert!(!passes(all.body(8, 2, 50), 2) && !passes(all.body(7, 2, 50).slice(..49), 2));
    }
}
