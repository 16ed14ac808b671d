//! Orders the changes that followers make to a standby's copy of one conversation.

use serde::{Deserialize, Serialize};

/// Two clusters' times may differ by so many milliseconds without either being false.
const CLOCK_TOLERANCE: u64 = 10_000;

/// The state of a conversation in which a follower has read it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Place {
    /// A hash of the cluster, the topic and the generation. Positions can be compared only within one source.
    pub source: u64,
    pub life: u64,
    /// That of the last record. It is [`Place::GONE`] if this life and all earlier ones have been deleted.
    pub seq: u64,
    /// The source's time when it had this life, or no longer had it.
    pub time: u64,
}

impl Place {
    pub const GONE: u64 = u64::MAX;

    /// Only an event says which life has gone, and anybody who may send to the feed can forge one. So times must agree too.
    pub fn is_before(self, other: Place) -> bool {
        if self.source != other.source {
            self.time < other.time
        } else if self.life == other.life && other.seq != Place::GONE {
            self.seq < other.seq
        } else {
            self != other && self.life <= other.life && self.time <= other.time
        }
    }

    /// A stored place as it compares with a line's, at the standby's time `now`. Only a restore brings a source back from
    /// a time that has yet to come, and that makes it another source. So such a place is before that source's lines.
    pub fn beside(self, line: Place, now: u64) -> Place {
        let latest = now.saturating_add(CLOCK_TOLERANCE);
        let is_undone = self.source != line.source && line.time <= latest && latest < self.time;
        if is_undone { Place { time: 0, ..self } } else { self }
    }

    pub fn is_of_another_life(self, other: Place) -> bool {
        self.source == other.source && self.life != other.life
    }
}

impl From<Place> for String {
    fn from(Place { source, life, seq, time }: Place) -> String {
        format!("{source:x}-{life:x}-{seq:x}-{time:x}")
    }
}

impl TryFrom<String> for Place {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Place, Self::Error> {
        match text
            .splitn(4, '-')
            .map(|it| u64::from_str_radix(it, 16))
            .collect::<Result<Vec<_>, _>>()
            .as_deref()
        {
            Ok(&[source, life, seq, time]) => Ok(Place { source, life, seq, time }),
            _ => Err("that is not what a follower has written"),
        }
    }
}
