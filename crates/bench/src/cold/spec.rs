//! What a scenario's `[cold]` table can say.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use runnel_client::limits::MAX_MESSAGE_BYTES;
use serde::Deserialize;

use crate::audit::body;
use crate::scenario::Size;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Spec {
    /// How often the nodes' files are dropped from the page cache.
    #[serde(with = "humantime_serde")]
    pub evict_every: Duration,
    /// Added to each of the nodes' reads, as on a network disk.
    #[serde(default, with = "humantime_serde")]
    pub read_delay: Duration,
    /// Absent means the default topic.
    pub topic: Option<String>,
    /// By a name of your choice, so that `--set` and `extends` can reach them.
    pub conversations: BTreeMap<String, Group>,
    #[serde(default)]
    pub size: Size,
    /// These come on top of the scenario's agents.
    pub clients: u64,
    /// Whole conversations are replayed, at so many bytes of bodies a second on average.
    #[serde(default)]
    pub replay_bytes_per_s: f64,
    /// Each client attaches to its conversations, so many at a time, and takes and commits all their messages.
    #[serde(default)]
    pub drain_at_once: usize,
    /// The share of the conversations that are replayed at the end.
    pub read_back: f64,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Group {
    pub channels: u64,
    /// The least and the most in one conversation.
    pub messages: (u32, u32),
}

impl Group {
    /// Lengths fall with the rank by Zipf's law: there are ten times as many conversations of a tenth of the length.
    pub fn lengths(self) -> impl Iterator<Item = u32> {
        let (least, most) = (f64::from(self.messages.0), f64::from(self.messages.1));
        let step = (least.recip() - most.recip()) / (self.channels.max(2) - 1) as f64;
        (0..self.channels).map(move |rank| (most.recip() + step * rank as f64).recip().round() as u32)
    }
}

impl Spec {
    pub fn scale(&mut self, factor: f64) {
        self.replay_bytes_per_s *= factor;
        for group in self.conversations.values_mut() {
            group.channels = (group.channels as f64 * factor).ceil() as u64;
        }
    }

    pub fn validate(&self) -> Result<()> {
        ensure!(
            self.clients > 0 && !self.evict_every.is_zero(),
            "`clients` and `evict_every` must be above 0"
        );
        ensure!(self.replay_bytes_per_s >= 0.0, "`replay_bytes_per_s` must be at least 0");
        ensure!((0.0..=1.0).contains(&self.read_back), "`read_back` must be from 0 to 1");
        let sizes = body::MIN_BYTES..=MAX_MESSAGE_BYTES;
        ensure!(
            sizes.contains(&(self.size.mean as usize)) && self.size.sigma >= 0.0,
            "`size` needs a mean in {sizes:?}, and a sigma of at least 0"
        );
        let is_sound =
            |group: &Group| group.channels > 0 && (1..=group.messages.1).contains(&group.messages.0);
        ensure!(
            !self.conversations.is_empty() && self.conversations.values().all(is_sound),
            "`conversations` need `channels`, and `messages` as [least, most], all from 1"
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lengths_go_from_the_most_to_the_least_by_rank() {
        let lengths = |channels, messages| Vec::from_iter(Group { channels, messages }.lengths());
        assert_eq!(lengths(4, (30, 120)), [120, 60, 40, 30]);
        assert_eq!((lengths(2, (13, 13)), lengths(1, (1, 9))), (vec![13, 13], vec![9]));
    }
}
