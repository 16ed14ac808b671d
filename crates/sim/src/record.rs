//! Turns the client library's calls and endings into the lines of a history.

use std::time::Duration;

use runnel_check::history::{self, Actor, Body, Name, Operation as Line, ReadStart, SuspendEnd, Time};
use runnel_client::protocol::{HoldOperation, Operation, Suspension};
use runnel_client::{Channel, Failure, Held, Outcome, Position, Reply, Start};
use runnel_proto::name::STREAMS;
use runnel_proto::wire::{Follow, Header};

use crate::agenda::Moment;

/// The time of day at which every world begins.
pub const EPOCH: Duration = Duration::from_secs(1_800_000_000);
/// How far the cluster's clock may be from the true time.
pub const CLOCK_TOLERANCE: Duration = Duration::from_millis(400);
/// How long a healed cluster may take over a delivery.
pub const PATIENCE: Duration = Duration::from_secs(10);
/// A history can't tell of a topic's deletion, so the one topic that gets deleted is left out of it.
pub const UNRECORDED_TOPIC: &str = "scratch";
/// A topic with groups whose channels are closed, expire early and are leased. A history can't tell of that.
pub const FEEDS: &str = "feeds";
/// The one group that is added and removed while a world runs.
pub const PASSING_GROUP: &str = "passing";

/// A channel, as a history names it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Subject {
    /// The channel's topic.
    pub topic: Name,
    /// Its name, which no other topic's channel has.
    pub channel: Name,
}

impl Subject {
    /// A channel of a topic.
    pub fn new(topic: &str, channel: &str) -> Subject {
        Subject { topic: topic.into(), channel: channel.into() }
    }

    pub(crate) fn hash(&self) -> u32 {
        runnel_proto::name::hash(self.topic.as_bytes(), self.channel.as_bytes())
    }

    pub(crate) fn is_recorded(&self) -> bool {
        ![UNRECORDED_TOPIC, FEEDS, STREAMS].contains(&&*self.topic)
    }

    /// As the library names it. No group means the default, or for an operator every group.
    pub(crate) fn to_channel(&self, group: Option<&Name>) -> Channel {
        let channel = Channel::from((&*self.topic, &*self.channel));
        match group {
            Some(group) => channel.for_group(group.to_string()),
            None => channel,
        }
    }
}

pub fn time(at: Moment) -> Time {
    Time((EPOCH + at).as_micros() as u64)
}

/// Stands for a message's headers as well as its bytes.
pub fn body(bytes: &[u8], headers: &[Header]) -> Body {
    let headers = headers.iter().flat_map(|header| [header.name.as_bytes(), &header.value]);
    Body::of(&headers.chain([bytes]).collect::<Vec<_>>().join(&0))
}

fn suspend(by: Actor, suspension: Suspension) -> Line {
    let end = match suspension {
        Suspension::For(span) => SuspendEnd::ForMs(span.as_nanos().div_ceil(1_000_000) as u64),
        Suspension::Until(time) => SuspendEnd::UntilMs(time.as_nanos().div_ceil(1_000_000) as u64),
    };
    Line::Suspend { by, end, outcome: history::Outcome::Unknown }
}

/// The lines of a call that has just been made, unless a history has none for it. An attach has its own.
pub fn asked(operation: &Operation, group: Option<&Name>) -> Option<Vec<Line>> {
    use history::Outcome::Unknown;
    let by = group.cloned().map_or(Actor::EveryGroup, Actor::Group);
    Some(vec![match *operation {
        Operation::Append(_, ref append) => {
            let bodies = append.messages.iter().map(|send| body(&send.body, &send.headers));
            let is_plain = append.mode == 0 && append.form.is_none() && append.producer.is_none();
            let lines = bodies.map(|body| Line::Send { body, outcome: Unknown });
            return (is_plain && append.order.is_empty()).then(|| lines.collect());
        }
        Operation::Follow(_, follow) if follow == Follow::default() => {
            Line::Read { start: ReadStart::Oldest, limit: 0, outcome: Unknown }
        }
        Operation::Send(_, ref bytes, ref headers) => {
            Line::Send { body: body(bytes, headers), outcome: Unknown }
        }
        Operation::Suspend(_, suspension) => suspend(by, suspension),
        Operation::Resume(_) => Line::Resume { by, outcome: Unknown },
        Operation::Inspect(_) => Line::Inspect { outcome: Unknown },
        Operation::Delete { force, .. } => Line::Delete { force, outcome: Unknown },
        Operation::Read(_, start, limit) | Operation::ReadSome(_, start, limit) => {
            let start = match start {
                Start::Oldest => ReadStart::Oldest,
                Start::From(position) | Start::Next { position, .. } => ReadStart::From(position),
                Start::Since(time) => ReadStart::SinceMs(time),
                Start::Last(count) => ReadStart::Last(count),
            };
            Line::Read { start, limit, outcome: Unknown }
        }
        _ => return None,
    }])
}

pub fn asked_for_hold(operation: HoldOperation, hold: history::HoldId) -> Vec<Line> {
    use history::Outcome::Unknown;
    let commit = |position| Line::Commit { hold, position, outcome: Unknown };
    vec![match operation {
        HoldOperation::Commit(position) => commit(position),
        HoldOperation::Suspend(suspension) => suspend(Actor::Hold(hold), suspension),
        HoldOperation::CommitAndSuspend(position, suspension) => {
            return vec![commit(position), suspend(Actor::Hold(hold), suspension)];
        }
        HoldOperation::Extend(span) => {
            Line::Extend { hold, deadline_ms: span.as_nanos().div_ceil(1_000_000) as u64, outcome: Unknown }
        }
        HoldOperation::Resume => Line::Resume { by: Actor::Hold(hold), outcome: Unknown },
        HoldOperation::Fail => Line::Fail { hold, outcome: Unknown },
    }]
}

/// Fills in how a call ended. `held` is the answer to an attach, and `later` lines of the call follow this one.
pub fn ended(line: &mut Line, ending: &Outcome<Reply>, held: Option<Held>, later: u64) {
    fn outcome<T>(ending: &Outcome<Reply>, answer: impl FnOnce(&Reply) -> Option<T>) -> history::Outcome<T> {
        match ending {
            Ok(reply) => history::Outcome::Ok(answer(reply).expect("an answer fits its call")),
            Err(Failure::Refused(error)) => history::Outcome::Refused(error.code()),
            Err(Failure::Unknown(_)) => history::Outcome::Unknown,
        }
    }
    macro_rules! fill {
        ($slot:ident, $reply:pat => $answer:expr) => {
            *$slot = outcome(ending, |reply| if let $reply = reply { Some($answer) } else { None })
        };
    }
    match line {
        Line::Send { outcome: slot, .. } if matches!(ending, Ok(Reply::Appended(_))) => {
            let back = |end: Position| Position::new(end.life, end.seq - later);
            fill!(slot, Reply::Appended(it) => history::Sent { position: back(it.end?) })
        }
        Line::Read { outcome: slot, .. } if matches!(ending, Ok(Reply::Followed(_))) => {
            let seen = |message: &runnel_proto::wire::Message| history::Message {
                position: message.position.unwrap_or_default(),
                body: body(&message.body, &message.headers),
            };
            fill!(slot, Reply::Followed(it) => history::Page { messages: it.messages.iter().map(seen).collect(), end: it.end? })
        }
        Line::Send { outcome: slot, .. } => fill!(slot, Reply::Sent(at) => history::Sent { position: *at }),
        Line::Attach { outcome: slot, .. } => {
            let attached = |held: Held| history::Attached {
                committed: held.committed,
                token: Some(held.token.0),
                member: None,
            };
            *slot = outcome(ending, |_| held.map(attached));
        }
        Line::Commit { outcome: slot, .. } => fill!(slot, Reply::Done | Reply::Paused(_) => ()),
        Line::Resume { outcome: slot, .. }
        | Line::Detach { outcome: slot, .. }
        | Line::Extend { outcome: slot, .. }
        | Line::Delete { outcome: slot, .. } => fill!(slot, Reply::Done => ()),
        Line::Suspend { outcome: slot, .. } | Line::Fail { outcome: slot, .. } => {
            fill!(slot, Reply::Paused(paused) => (*paused).into())
        }
        Line::Inspect { outcome: slot } => fill!(slot, Reply::Channel(info) => (&**info).into()),
        Line::Read { outcome: slot, .. } => {
            let seen = |message: &runnel_client::Message| history::Message {
                position: message.position,
                body: body(&message.body, &message.headers),
            };
            fill!(slot, Reply::Page(page) => history::Page { messages: page.messages.iter().map(seen).collect(), end: page.end })
        }
    }
}
