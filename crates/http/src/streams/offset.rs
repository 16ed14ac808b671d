//! Where a read starts. An offset is the text of the last position that the reader has passed, and of the generation in which
//! it did so if the channel is older than a restore or a salvage.

use std::fmt;
use std::str::FromStr;

use runnel_client::{Follow, FollowStart, Position};
use runnel_proto::wire::Empty;

use crate::Problem;

/// What a request's `offset` says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Offset {
    /// `-1`, or none: the oldest message that is held.
    Oldest,
    /// `now`: the channel's end.
    Now,
    After(Bookmark),
}

/// An offset that an answer gives out. A restore gives positions to other messages, so one alone could make a reader skip those.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bookmark {
    pub position: Position,
    /// As in [`runnel_client::Followed::generation`].
    pub generation: u64,
}

impl Offset {
    pub fn parse(text: Option<&str>) -> Result<Offset, Problem> {
        match text {
            None | Some("-1") => Ok(Offset::Oldest),
            Some("now") => Ok(Offset::Now),
            Some(text) => text.parse().map(Offset::After),
        }
    }

    /// A follow that starts here, and is otherwise the default.
    pub fn follow(self) -> Follow {
        match self {
            Offset::Oldest => Follow::default(),
            Offset::Now => Follow { start: Some(FollowStart::AtEnd(Empty {})), ..Follow::default() },
            Offset::After(bookmark) => bookmark.follow(),
        }
    }

    /// The position that a read from here begins after, or `None` for the channel's end.
    pub fn position(self) -> Option<Position> {
        match self {
            Offset::Oldest => Some(Position::default()),
            Offset::Now => None,
            Offset::After(bookmark) => Some(bookmark.position),
        }
    }
}

impl Bookmark {
    /// A follow that goes on from here unless a restore has undone this, and is otherwise the default.
    pub fn follow(self) -> Follow {
        let start = Some(FollowStart::After(self.position));
        Follow { start, generation: Some(self.generation), ..Follow::default() }
    }
}

/// The texts sort by position and then by generation.
impl fmt::Display for Bookmark {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.generation {
            0 => self.position.fmt(f),
            generation => write!(f, "{}_{generation:016}", self.position),
        }
    }
}

impl FromStr for Bookmark {
    type Err = Problem;

    fn from_str(text: &str) -> Result<Bookmark, Problem> {
        let text = super::seam::unmarked(text);
        let (position, generation) = text.split_once('_').unwrap_or((text, "0"));
        match (position.parse(), generation.parse()) {
            (Ok(position), Ok(generation)) => Ok(Bookmark { position, generation }),
            _ => Err(Problem::bad_request(
                "an offset is -1, now, or the Stream-Next-Offset of an earlier answer",
            )),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    fn bookmark() -> impl Strategy<Value = Bookmark> {
        let number = || prop_oneof![0..3u64, 0..1u64 << 53];
        (number(), number(), number())
            .prop_map(|(life, seq, generation)| Bookmark { position: Position::new(life, seq), generation })
    }

    proptest! {
        #[test]
        fn text_round_trips_and_sorts_by_position_and_generation(a in bookmark(), b in bookmark()) {
            prop_assert_eq!(a.to_string().parse().ok(), Some(a));
            let order = (a.position, a.generation).cmp(&(b.position, b.generation));
            prop_assert_eq!(a.to_string().cmp(&b.to_string()), order);
        }
    }
}
