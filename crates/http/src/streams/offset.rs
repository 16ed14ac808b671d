//! Where a read starts. An offset is the text of the last position that the reader has passed.

use runnel_client::{FollowStart, Position};
use runnel_proto::wire::Empty;

use crate::Problem;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Offset {
    /// `-1`, or none: the oldest message that is held.
    Oldest,
    /// `now`: the channel's end.
    Now,
    After(Position),
}

impl Offset {
    pub fn parse(text: Option<&str>) -> Result<Offset, Problem> {
        match text {
            None | Some("-1") => Ok(Offset::Oldest),
            Some("now") => Ok(Offset::Now),
            Some(text) => text.parse().map(Offset::After).map_err(|_| {
                Problem::bad_request("an offset is -1, now, or the Stream-Next-Offset of an earlier answer")
            }),
        }
    }

    pub fn start(self) -> Option<FollowStart> {
        match self {
            Offset::Oldest => None,
            Offset::Now => Some(FollowStart::AtEnd(Empty {})),
            Offset::After(position) => Some(FollowStart::After(position)),
        }
    }
}
