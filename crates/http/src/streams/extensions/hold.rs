//! How a request begins a hold, and how it names one.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use runnel_auth::Action;
use runnel_client::limits::{DEFAULT_LEASE, MAX_LEASE};
use runnel_client::{ANY_GENERATION, Channel, Client, Position, Token, wire};
use runnel_proto::name;

use crate::Problem;
use crate::streams::asked::Asked;
use crate::streams::headers;
use crate::streams::offset::Bookmark;

const MIN_LEASE: u64 = 1_000;

/// A holder's offset. Since it names the hold, a client that only knows to send it back can't attach by reconnecting.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HeldOffset {
    pub position: Position,
    pub token: Token,
    pub round: u64,
}

/// Whether an offset is meant as a holder's.
pub fn is_held(offset: &str) -> bool {
    offset.contains('.')
}

impl fmt::Display for HeldOffset {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}.{}", self.position, self.token.0, self.round)
    }
}

impl FromStr for HeldOffset {
    type Err = Problem;

    fn from_str(text: &str) -> Result<HeldOffset, Problem> {
        let text = crate::streams::seam::unmarked(text);
        let parse = || {
            let [position, token, round] = text.splitn(3, '.').collect::<Vec<_>>().try_into().ok()?;
            let (token, round) = (Token(headers::number(token)?), headers::number(round)?);
            Some(HeldOffset { position: position.parse().ok()?, token, round })
        };
        parse().ok_or_else(|| {
            Problem::bad_request("that is not a holder's offset; to attach, give `group` and no offset")
        })
    }
}

impl From<wire::Held> for HeldOffset {
    fn from(held: wire::Held) -> HeldOffset {
        HeldOffset {
            position: held.committed.unwrap_or_default(),
            token: Token(held.token),
            round: held.round,
        }
    }
}

/// The channel as the request's group reads it, if the caller may do this to it.
pub fn channel(asked: &Asked, action: Action) -> Result<Channel, Problem> {
    let channel = asked.channel(action)?;
    let Some(group) = asked.parameter("group")? else { return Ok(channel) };
    // An empty one would mean every group to an operator's call.
    name::check_label("group", group.as_bytes())?;
    Ok(channel.for_group(group.to_owned()))
}

pub async fn attach(client: &Client, asked: &Asked, channel: &Channel) -> Result<wire::Held, Problem> {
    let span = asked.parameter("lease")?.map_or(Some(DEFAULT_LEASE.into()), headers::number);
    let span = span
        .filter(|span| (MIN_LEASE..=MAX_LEASE.into()).contains(span))
        .ok_or_else(|| Problem::bad_request(format!("`lease` is {MIN_LEASE} to {MAX_LEASE} milliseconds")))?;
    Ok(client.lease(channel, Duration::from_millis(span)).await?)
}

/// The hold that a call names, if any, and the position that goes with it.
pub fn named(asked: &Asked) -> Result<Option<(Token, Option<Bookmark>)>, Problem> {
    match (asked.parameter("offset")?, asked.parameter("hold")?, asked.parameter("position")?) {
        (None, None, None) => Ok(None),
        (Some(offset), None, None) => {
            let HeldOffset { position, token, .. } = offset.parse()?;
            // A hold ends with its generation.
            Ok(Some((token, Some(Bookmark { position, generation: ANY_GENERATION }))))
        }
        (None, Some(hold), position) => {
            let token = headers::number(hold).ok_or_else(|| Problem::bad_request("`hold` is a number"))?;
            let position = position.map(Bookmark::from_str).transpose()?;
            Ok(Some((Token(token), position)))
        }
        _ => Err(Problem::bad_request("give either `offset`, or `hold` and perhaps `position`")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_offset_has_exactly_three_parts() {
        let offset = HeldOffset { position: Position::new(7, 42), token: Token(19), round: 0 };
        assert_eq!(offset.to_string(), "0000000000000007-0000000000000042.19.0");
        assert_eq!(offset.to_string().parse().ok(), Some(offset));
        for bad in ["", "-1", "now", "7-42", "7-42.19", "7-42.19.", "7-42.19.0.0", "7-42.-1.0", ".19.0"] {
            assert!(bad.parse::<HeldOffset>().is_err(), "{bad}");
        }
    }
}
