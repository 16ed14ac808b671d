//! What a shard's log holds: entries, each with a time and the commands that were batched into it.
//!
//! ```text
//! entry    time (8, little-endian) | command*
//! command  tag | fields
//! call     (PREVIOUS | previous)? | tag | session | number | awaited | fingerprint (4, little-endian) | fields
//! row      tag | session | number | awaited | fingerprint | number - previous, or 0 | handle (2, little-endian) | message or append
//! ```
//!
//! A send that closely follows its previous one has that distance in its tag instead.
//!
//! An entry without any bytes is the one with which Raft begins a term.

use runnel_proto::wire::LeaseCondition;
use runnel_proto::{Code, Position, ShardId, Token};

use crate::append::Append;
use crate::channel::{Death, Evidence, Extent, FailCause, Key, Lead, Overrun, format7};
use crate::codec::{Malformed, Put, Reader};
use crate::cold::ColdExtent;
use crate::fingerprint::Fingerprint;
use crate::handles::{Handle, PARTS, decode_binding, encode_binding};
use crate::ids::{GroupId, LogTime, ReplicaId, SessionId, SubjectId, TopicId};
use crate::message::Stored;
use crate::stats::Full;

/// The bytes with which a client names itself.
pub type ClientId = [u8; 16];

/// The room for the time at the start of an entry.
pub const TIME_BYTES: usize = 8;

/// In a suspend or a resume: all of the topic's groups.
pub const EVERY_GROUP: GroupId = GroupId(0);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Command<'a> {
    /// Gives a client a session, unless it has one.
    Open(ClientId, SubjectId),
    /// From here on, records note which of their messages belong to the present generation. It precedes every `Open`, and a new
    /// generation has no session before one. Format 5 noted nothing, so its entries must not when they are applied again.
    EnterGeneration,
    /// The last so many messages of a channel count as written in the present generation.
    Redate(Key<'a>, u64),
    /// No offset of an earlier generation counts any more. It stands for more `Redate`s than one entry can hold.
    VoidEarlierOffsets,
    /// Ends a session that has been away for long, and with it its holds.
    Forget(SessionId),
    /// A description of the cluster of which only the version and the topics are filled in.
    Topics(&'a [u8]),
    /// In the control group: the first description, or the next if no other change has come between.
    Describe(&'a [u8]),
    /// The next description as a `ClusterDiff`, if no other change has come between.
    DescribeDiff(&'a [u8]),
    /// A `ClusterDiff` of the topics alone. It changes nothing unless it leads from the shard's topics to newer ones.
    TopicsDiff(&'a [u8]),
    /// Ends a loan, if the group still has it. The record is written in any case, which is all that token 0 does.
    Recall(Key<'a>, GroupId, Token),
    /// Ends a loan whose worker has died, if the group still has it, and counts that as an attempt.
    Abandon(Key<'a>, GroupId, Token, Evidence, Death),
    /// Counts a worker's death against the loan with this fencing token, which had been recalled by then.
    Blame(Key<'a>, GroupId, Token, Evidence, Death, Overrun),
    /// What format 7 logged in place of those two.
    DeathInFormat7(Key<'a>, GroupId, Token, format7::Death),
    /// Takes back the attempt that a worker's death cost this message, because the worker has come back. The fencing
    /// token is the lost loan's, and keeps one death from being taken back twice.
    Acquit(Key<'a>, GroupId, Position, Token),
    /// Counts a follow as activity, if the channel has a `ttl`. Nothing else is written.
    Touch(Key<'a>),
    /// Makes a lease last at least until then, if the group still has it.
    Renew(Key<'a>, GroupId, Token, LogTime),
    /// A topic's records have been written again for the settings of this version.
    Swept(TopicId, u64),
    /// Every channel of a topic that has not expired has been written in the era with this number, or in a later one.
    ForgetEras(TopicId, u32),
    /// The messages of a channel's life up to this one were sent by this time, and the last of them have this size.
    Restamp(Key<'a>, Position, LogTime, Extent),
    /// A topic's stamps have been split for the `history` that began with the era of this number.
    Restamped(TopicId, u32),
    /// Some messages of a channel's life with this number are in the bucket, as an encoded [`ColdExtent`] says.
    Archive(Key<'a>, u64, &'a [u8]),
    /// No later command names this term's packs up to the one with this number.
    Packed {
        number: u64,
        cold_after: u64,
    },
    /// Every extent that was cut before this time has been replaced.
    Resealed(LogTime),
    /// The stamp that has this message counts so many bytes of messages that have been trimmed.
    Discount(Key<'a>, Position, u64),
    /// The limits that a topic has reached in the whole cluster.
    Full(TopicId, Full),
    /// Whether a replica's disk is nearly full from here on.
    DiskFull(bool),
    /// The next call counts against this subject, and not against its session's.
    OnBehalfOf(SubjectId),
    /// The next call has not been counted against its subject's quotas. If it would store anything new, it is refused
    /// with this code. An append that follows has one empty message in place of all that it had.
    Unpaid(Code),
    /// The true time may be so many milliseconds after this entry's. It holds for the entry's later commands. At the
    /// entry's end, it only records that the times of the entry's messages were in so much doubt.
    Doubt(u64),
    /// The entry's messages from this time on may have been sent up to so many milliseconds after their times.
    DatedEarly(u64, u64),
    /// The same, because most wall clocks have leapt ahead by so many milliseconds.
    DatedInLeap(u64, u64),
    /// Most wall clocks are not ahead of this entry's time, so a leap that the log has not followed was false.
    ClocksAgree,
    /// How far the log's time may be ahead of the time of day from here on.
    Lead(Lead),
    /// From here on, a topic's resume times and `expires_at` allow for the lead. In format 6 they did not.
    TimesOfDay(TopicId),
    /// The log follows clocks that have leapt ahead to this time. No time has passed, so every span keeps what is left of it.
    LeapTo(u64),
    /// Every machine has rebooted, or the shard has been restored, and the clocks now show the time `to`.
    /// Nothing has measured the gap, so it ends no lifetime.
    Gap {
        to: u64,
        powered_on_at: u64,
    },
    /// Every leap ahead from this time on was false.
    NoLeapSince(u64),
    /// Takes every suspension so far for one until a time, unless the shard marks those already. It comes first in a new
    /// shard, and otherwise before the first lead.
    MarkTimesOfDay,
    Call(Origin, Action<'a>),
    /// From here on, the handle stands for this name.
    Bind(Handle, Key<'a>),
    /// From here on, the handles of this [part](Handle::part) stand for nothing.
    Unbind(u8),
    /// A send to the channel that a handle stands for. Its message is nameless.
    Row(Origin, Handle, &'a [u8]),
    /// The same for an encoded [`Append`] that [fits a row](Append::fits_row).
    AppendRow(Origin, Handle, &'a [u8]),
}

/// Those of a [`Command::Row`].
pub type RowFields<'a> = (Origin, Handle, &'a [u8]);

/// Who made a call, and what makes it recognisable when it is retried.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Origin {
    pub session: SessionId,
    pub number: u64,
    pub awaited: u32,
    pub fingerprint: Fingerprint,
    /// The number of the session's call that must have succeeded for this one to take effect, or 0 for none.
    pub previous: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action<'a> {
    /// An encoded [`Stored`], which has its name unless it is a row's.
    Send(&'a [u8]),
    /// An encoded [`Append`].
    Append(&'a [u8]),
    Change(Key<'a>, GroupId, Token, Change<'a>),
    /// An encoded `Admin`.
    Admin(&'a [u8]),
    /// Nothing. Like every call, it lets its session drop the outcomes that are no longer awaited.
    Release,
}

/// The calls that change a channel without adding to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change<'a> {
    Commit(Position),
    Attach,
    Detach {
        /// The holder says that this is a loan which its application never got.
        untaken: bool,
    },
    SuspendUntil(LogTime),
    SuspendFor(u64),
    Resume,
    Fail {
        reason: &'a str,
        /// The round in which the holder took the message, if it has said so. It is below `u64::MAX`.
        round: Option<u64>,
        cause: FailCause,
    },
    /// An operator commits the group's first unread message, if it is this one.
    Skip(Position),
    Delete {
        force: bool,
        /// A channel that ends elsewhere stays.
        expected_last: Option<Position>,
    },
    /// An attach for at most so many messages, if the group's token is still the call's.
    Borrow {
        turn: u64,
    },
    /// An attach whose hold belongs to no session, and lapses after so many milliseconds unused.
    Lease {
        span: u32,
        condition: LeaseCondition,
    },
    /// With an end that is a time, or else a duration.
    CommitAndSuspend {
        position: Position,
        end: u64,
        is_time: bool,
    },
}

pub(crate) mod tag {
    pub const OPEN: u8 = 1;
    pub const FORGET: u8 = 2;
    pub const TOPICS: u8 = 3;
    pub const SEND: u8 = 4;
    pub const CHANGE: u8 = 5;
    pub const ADMIN: u8 = 6;
    pub const DESCRIBE: u8 = 7;
    pub const DESCRIBE_DIFF: u8 = 88;
    pub const TOPICS_DIFF: u8 = 89;
    pub const BIND: u8 = 90;
    pub const UNBIND: u8 = 91;
    pub const ROW: u8 = 92;
    pub const APPEND_ROW: u8 = 93;
    pub const RECALL: u8 = 10;
    pub const SWEPT: u8 = 11;
    pub const FULL: u8 = 12;
    pub const FORGET_ERAS: u8 = 77;
    pub const RESTAMP: u8 = 78;
    pub const RESTAMPED: u8 = 79;
    pub const TOUCH: u8 = 14;
    pub const RENEW: u8 = 15;
    pub const APPEND: u8 = 16;
    pub const ENTER_GENERATION: u8 = 20;
    pub const REDATE: u8 = 21;
    pub const VOID_EARLIER_OFFSETS: u8 = 22;
    pub const DOUBT: u8 = 25;
    pub const DATED_EARLY: u8 = 26;
    pub const DATED_IN_LEAP: u8 = 27;
    pub const CLOCKS_AGREE: u8 = 28;
    pub const LEAD: u8 = 74;
    pub const TIMES_OF_DAY: u8 = 75;
    pub const LEAP_TO: u8 = 65;
    pub const NO_LEAP_SINCE: u8 = 66;
    pub const MARK_TIMES_OF_DAY: u8 = 67;
    pub const GAP: u8 = 29;
    pub const DISK_FULL: u8 = 30;
    pub const RELEASE: u8 = 40;
    /// Precedes the tag of a call whose `Origin::previous` is not 0, so that other calls pay nothing for it.
    pub const PREVIOUS: u8 = 50;
    pub const ON_BEHALF_OF: u8 = 60;
    pub const UNPAID: u8 = 63;
    pub const ARCHIVE: u8 = 70;
    pub const PACKED: u8 = 71;
    pub const RESEALED: u8 = 72;
    pub const DISCOUNT: u8 = 73;
    /// The tags from this one to [`FARTHEST_SEND`] are sends whose previous call lies 1, 2 and so on below their number.
    pub const NEAREST_SEND: u8 = 96;
    pub const FARTHEST_SEND: u8 = 127;
    pub const FORMAT_7_ABANDON: u8 = 180;
    pub const ACQUIT: u8 = 181;
    pub const FORMAT_7_ABANDON_IN_DOUBT: u8 = 182;
    pub const FORMAT_7_ABANDON_SHARED: u8 = 183;
    pub const FORMAT_7_BLAME: u8 = 184;
    pub const ABANDON: u8 = 185;
    pub const BLAME: u8 = 186;
}

fn encode_loan(
    out: &mut Vec<u8>,
    tag: u8,
    (key, group, token): (Key, GroupId, Token),
    overrun: Option<Overrun>,
) {
    out.number(tag);
    out.number(key.topic.0);
    out.string(key.name);
    out.number(group.0);
    out.number(token.0);
    if let Some(Overrun { session, message }) = overrun {
        [session.0, message.life, message.seq].into_iter().for_each(|number| out.number(number));
    }
}

/// Takes what follows the tag of a recall or a death.
fn decode_end_of_loan<'a>(tag: u8, reader: &mut Reader<'a>) -> Result<Command<'a>, Malformed> {
    use format7::Evidence::{Certain, Doubtful, Shared};
    let key = Key { topic: TopicId(reader.number()?), name: reader.string()? };
    let (group, token) = (GroupId(reader.number()?), Token(reader.number()?));
    let overrun = match tag {
        tag::BLAME | tag::FORMAT_7_BLAME => Some(Overrun {
            session: SessionId(reader.number()?),
            message: Position::new(reader.number()?, reader.number()?),
        }),
        _ => None,
    };
    let old =
        |evidence, overrun| Command::DeathInFormat7(key, group, token, format7::Death { evidence, overrun });
    Ok(match tag {
        tag::RECALL => Command::Recall(key, group, token),
        tag::FORMAT_7_ABANDON => old(Certain, None),
        tag::FORMAT_7_ABANDON_IN_DOUBT => old(Doubtful, None),
        tag::FORMAT_7_ABANDON_SHARED => old(Shared, None),
        tag::FORMAT_7_BLAME => {
            let [was_last_attempt, kind] = reader.array()?;
            let evidence = *[Certain, Doubtful, Shared].get(usize::from(kind)).ok_or(Malformed)?;
            old(evidence, overrun.map(|overrun| (overrun, was_last_attempt != 0)))
        }
        _ => {
            let [kind, jitter] = reader.array()?;
            let evidence =
                *[Evidence::Certain, Evidence::Doubtful].get(usize::from(kind)).ok_or(Malformed)?;
            let death = Death { lasted: reader.number()?, jitter };
            match overrun {
                Some(overrun) => Command::Blame(key, group, token, evidence, death, overrun),
                None => Command::Abandon(key, group, token, evidence, death),
            }
        }
    })
}

#[inline(always)]
fn encode_row_fields(out: &mut Vec<u8>, tag: u8, (origin, handle, bytes): RowFields) {
    assert!(origin.previous < origin.number, "a call follows only an earlier one");
    origin.encode(tag, out);
    out.number(if origin.previous == 0 { 0 } else { origin.number - origin.previous });
    handle.encode(out);
    out.string(bytes);
}

/// Takes what follows the tag of either kind of row.
#[inline(always)]
fn decode_row_fields<'a>(reader: &mut Reader<'a>) -> Result<RowFields<'a>, Malformed> {
    let (_, mut origin) = Origin::decode(tag::ROW, reader)?;
    if let distance @ 1.. = reader.number::<u64>()? {
        origin.previous = origin.number.checked_sub(distance).ok_or(Malformed)?;
    }
    Ok((origin, Handle::decode(reader)?, reader.string()?))
}

impl Origin {
    /// Appends all but `previous`.
    #[inline(always)]
    fn encode(&self, tag: u8, out: &mut Vec<u8>) {
        out.push(tag);
        out.number(self.session.0);
        out.number(self.number);
        out.number(self.awaited);
        out.extend_from_slice(&self.fingerprint.0);
    }

    /// Takes what follows a call's `first` tag, and gives the tag of its action with it.
    #[inline(always)]
    fn decode(first: u8, reader: &mut Reader) -> Result<(u8, Origin), Malformed> {
        let (previous, tag) =
            if first == tag::PREVIOUS { (reader.number()?, reader.number()?) } else { (0, first) };
        let mut origin = Origin {
            session: SessionId(reader.number()?),
            number: reader.number()?,
            awaited: reader.number()?,
            fingerprint: Fingerprint(reader.array()?),
            previous,
        };
        if let tag::NEAREST_SEND..=tag::FARTHEST_SEND = first {
            origin.previous = origin.number.wrapping_sub(1 + u64::from(first - tag::NEAREST_SEND));
            return Ok((tag::SEND, origin));
        }
        Ok((tag, origin))
    }
}

impl<'a> Command<'a> {
    pub fn encode(&self, out: &mut Vec<u8>) {
        let mut begin = |mut tag, origin: Origin| {
            if origin.previous != 0 {
                let between = origin.number.wrapping_sub(origin.previous).wrapping_sub(1);
                if tag == tag::SEND && between <= u64::from(tag::FARTHEST_SEND - tag::NEAREST_SEND) {
                    tag = tag::NEAREST_SEND + between as u8;
                } else {
                    out.push(tag::PREVIOUS);
                    out.number(origin.previous);
                }
            }
            origin.encode(tag, out);
        };
        match *self {
            Command::Open(client, subject) => {
                out.push(tag::OPEN);
                out.extend_from_slice(&client);
                out.number(subject.0);
            }
            Command::EnterGeneration => out.push(tag::ENTER_GENERATION),
            Command::VoidEarlierOffsets => out.push(tag::VOID_EARLIER_OFFSETS),
            Command::Forget(session) => {
                out.push(tag::FORGET);
                out.number(session.0);
            }
            Command::Topics(topics) => {
                out.push(tag::TOPICS);
                out.string(topics);
            }
            Command::DescribeDiff(diff) => {
                out.push(tag::DESCRIBE_DIFF);
                out.string(diff);
            }
            Command::TopicsDiff(diff) => {
                out.push(tag::TOPICS_DIFF);
                out.string(diff);
            }
            Command::Describe(cluster) => {
                out.push(tag::DESCRIBE);
                out.string(cluster);
            }
            Command::Recall(key, group, token) => encode_loan(out, tag::RECALL, (key, group, token), None),
            Command::Abandon(key, group, token, evidence, death) => {
                encode_loan(out, tag::ABANDON, (key, group, token), None);
                out.extend([evidence as u8, death.jitter]);
                out.number(death.lasted);
            }
            Command::Blame(key, group, token, evidence, death, overrun) => {
                encode_loan(out, tag::BLAME, (key, group, token), Some(overrun));
                out.extend([evidence as u8, death.jitter]);
                out.number(death.lasted);
            }
            Command::DeathInFormat7(key, group, token, format7::Death { evidence, overrun }) => {
                let tag = match evidence {
                    _ if overrun.is_some() => tag::FORMAT_7_BLAME,
                    format7::Evidence::Certain => tag::FORMAT_7_ABANDON,
                    format7::Evidence::Doubtful => tag::FORMAT_7_ABANDON_IN_DOUBT,
                    format7::Evidence::Shared => tag::FORMAT_7_ABANDON_SHARED,
                };
                encode_loan(out, tag, (key, group, token), overrun.map(|(overrun, _)| overrun));
                if let Some((_, was_last_attempt)) = overrun {
                    out.extend([u8::from(was_last_attempt), evidence as u8]);
                }
            }
            Command::Acquit(key, group, message, token) => {
                out.number(tag::ACQUIT);
                out.number(key.topic.0);
                out.string(key.name);
                [group.0.into(), message.life, message.seq, token.0].into_iter().for_each(|n| out.number(n));
            }
            Command::Redate(key, count) => {
                out.push(tag::REDATE);
                out.number(key.topic.0);
                out.string(key.name);
                out.number(count);
            }
            Command::Touch(key) => {
                out.push(tag::TOUCH);
                out.number(key.topic.0);
                out.string(key.name);
            }
            Command::Renew(key, group, token, until) => {
                out.push(tag::RENEW);
                out.number(key.topic.0);
                out.string(key.name);
                [group.0.into(), token.0, until].into_iter().for_each(|number: u64| out.number(number));
            }
            Command::Archive(key, life, extent) => {
                out.push(tag::ARCHIVE);
                out.number(key.topic.0);
                out.string(key.name);
                out.number(life);
                out.string(extent);
            }
            Command::Resealed(time) => {
                out.push(tag::RESEALED);
                out.number(time);
            }
            Command::Discount(key, message, bytes) => {
                out.push(tag::DISCOUNT);
                out.number(key.topic.0);
                out.string(key.name);
                [message.life, message.seq, bytes].into_iter().for_each(|number| out.number(number));
            }
            Command::Packed { number, cold_after } => {
                out.push(tag::PACKED);
                out.number(number);
                out.number(cold_after);
            }
            Command::Full(topic, full) => {
                out.push(tag::FULL);
                out.number(topic.0);
                out.number(full.of_channels);
                out.number(full.of_bytes);
                out.number(full.of_loan_headroom);
            }
            Command::OnBehalfOf(subject) => {
                out.push(tag::ON_BEHALF_OF);
                out.number(subject.0);
            }
            Command::Unpaid(code) => {
                out.push(tag::UNPAID);
                out.number(code as u32);
            }
            Command::DiskFull(is_full) => out.extend([tag::DISK_FULL, u8::from(is_full)]),
            Command::DatedEarly(from, millis) => {
                out.push(tag::DATED_EARLY);
                out.number(from);
                out.number(millis);
            }
            Command::DatedInLeap(from, millis) => {
                out.push(tag::DATED_IN_LEAP);
                out.number(from);
                out.number(millis);
            }
            Command::LeapTo(time) => {
                out.push(tag::LEAP_TO);
                out.number(time);
            }
            Command::Gap { to, powered_on_at } => {
                out.push(tag::GAP);
                out.number(to);
                out.number(powered_on_at);
            }
            Command::NoLeapSince(time) => {
                out.push(tag::NO_LEAP_SINCE);
                out.number(time);
            }
            Command::MarkTimesOfDay => out.push(tag::MARK_TIMES_OF_DAY),
            Command::ClocksAgree => out.push(tag::CLOCKS_AGREE),
            Command::Lead(Lead { millis, shrinks_from }) => {
                out.push(tag::LEAD);
                out.number(millis);
                out.number(shrinks_from);
            }
            Command::TimesOfDay(topic) => {
                out.push(tag::TIMES_OF_DAY);
                out.number(topic.0);
            }
            Command::Doubt(millis) => {
                out.push(tag::DOUBT);
                out.number(millis);
            }
            Command::ForgetEras(topic, before) => {
                out.push(tag::FORGET_ERAS);
                out.number(topic.0);
                out.number(before);
            }
            Command::Restamp(key, message, time, Extent { messages, bytes }) => {
                out.push(tag::RESTAMP);
                out.number(key.topic.0);
                out.string(key.name);
                [message.life, message.seq, time, messages, bytes]
                    .into_iter()
                    .for_each(|number| out.number(number));
            }
            Command::Restamped(topic, era) => {
                out.push(tag::RESTAMPED);
                out.number(topic.0);
                out.number(era);
            }
            Command::Swept(topic, version) => {
                out.push(tag::SWEPT);
                out.number(topic.0);
                out.number(version);
            }
            Command::Call(origin, Action::Send(message)) => {
                begin(tag::SEND, origin);
                out.string(message);
            }
            Command::Row(origin, handle, message) => Command::encode_row(out, (origin, handle, message)),
            Command::AppendRow(origin, handle, append) => {
                encode_row_fields(out, tag::APPEND_ROW, (origin, handle, append))
            }
            Command::Bind(handle, key) => {
                out.push(tag::BIND);
                encode_binding(out, handle, key);
            }
            Command::Unbind(part) => out.extend([tag::UNBIND, part]),
            Command::Call(origin, Action::Append(append)) => {
                begin(tag::APPEND, origin);
                out.string(append);
            }
            Command::Call(origin, Action::Release) => begin(tag::RELEASE, origin),
            Command::Call(origin, Action::Admin(admin)) => {
                begin(tag::ADMIN, origin);
                out.string(admin);
            }
            Command::Call(origin, Action::Change(key, group, token, change)) => {
                begin(tag::CHANGE, origin);
                out.number(key.topic.0);
                out.string(key.name);
                out.number(group.0);
                out.number(token.0);
                change.to_numbers().into_iter().for_each(|number| out.number(number));
                match change {
                    Change::CommitAndSuspend { end, .. } => out.number(end),
                    Change::Fail { reason, .. } if !reason.is_empty() => out.string(reason.as_bytes()),
                    Change::Lease { condition: LeaseCondition { committed: Some(position), .. }, .. } => {
                        out.number(position.life);
                        out.number(position.seq);
                    }
                    _ => {}
                }
            }
        }
    }

    /// Appends a [`Command::Row`].
    #[inline(always)]
    pub fn encode_row(out: &mut Vec<u8>, fields: RowFields) {
        encode_row_fields(out, tag::ROW, fields);
    }

    /// Takes the next command if it is a send, and gives its origin and its message.
    #[inline(always)]
    pub fn decode_send(reader: &mut Reader<'a>) -> Option<(Origin, &'a [u8])> {
        let [first @ (tag::SEND | tag::PREVIOUS | tag::NEAREST_SEND..=tag::FARTHEST_SEND), rest @ ..] =
            reader.0
        else {
            return None;
        };
        let mut rest = Reader(rest);
        let (tag::SEND, origin) = Origin::decode(*first, &mut rest).ok()? else { return None };
        let message = rest.string().ok()?;
        *reader = rest;
        Some((origin, message))
    }

    /// Takes the next command if it is a row, and gives its fields.
    #[inline(always)]
    pub fn decode_row(reader: &mut Reader<'a>) -> Result<Option<RowFields<'a>>, Malformed> {
        let [tag::ROW, rest @ ..] = reader.0 else { return Ok(None) };
        *reader = Reader(rest);
        decode_row_fields(reader).map(Some)
    }

    /// Takes the next command.
    #[inline]
    pub fn decode(reader: &mut Reader<'a>) -> Result<Command<'a>, Malformed> {
        if let Some((origin, handle, message)) = Command::decode_row(reader)? {
            return Ok(Command::Row(origin, handle, message));
        }
        let tag = reader.number()?;
        match tag {
            tag::BIND => return decode_binding(reader).map(|(handle, key)| Command::Bind(handle, key)),
            tag::APPEND_ROW => {
                return decode_row_fields(reader)
                    .map(|(origin, handle, append)| Command::AppendRow(origin, handle, append));
            }
            tag::UNBIND => {
                return Some(reader.number()?)
                    .filter(|&part| part < PARTS)
                    .map(Command::Unbind)
                    .ok_or(Malformed);
            }
            tag::OPEN => return Ok(Command::Open(reader.array()?, SubjectId(reader.number()?))),
            tag::ENTER_GENERATION => return Ok(Command::EnterGeneration),
            tag::VOID_EARLIER_OFFSETS => return Ok(Command::VoidEarlierOffsets),
            tag::FORGET => return Ok(Command::Forget(SessionId(reader.number()?))),
            tag::TOPICS => return Ok(Command::Topics(reader.string()?)),
            tag::DESCRIBE_DIFF => return Ok(Command::DescribeDiff(reader.string()?)),
            tag::TOPICS_DIFF => return Ok(Command::TopicsDiff(reader.string()?)),
            tag::DESCRIBE => return Ok(Command::Describe(reader.string()?)),
            tag::RECALL | tag::FORMAT_7_ABANDON | tag::FORMAT_7_ABANDON_IN_DOUBT..=tag::BLAME => {
                return decode_end_of_loan(tag, reader);
            }
            tag::ACQUIT => {
                let key = Key { topic: TopicId(reader.number()?), name: reader.string()? };
                let group = GroupId(reader.number()?);
                let message = Position::new(reader.number()?, reader.number()?);
                return Ok(Command::Acquit(key, group, message, Token(reader.number()?)));
            }
            tag::REDATE => {
                let key = Key { topic: TopicId(reader.number()?), name: reader.string()? };
                return Ok(Command::Redate(key, reader.number()?));
            }
            tag::TOUCH => {
                return Ok(Command::Touch(Key { topic: TopicId(reader.number()?), name: reader.string()? }));
            }
            tag::RENEW => {
                let key = Key { topic: TopicId(reader.number()?), name: reader.string()? };
                let (group, token) = (GroupId(reader.number()?), Token(reader.number()?));
                return Ok(Command::Renew(key, group, token, reader.number()?));
            }
            tag::ARCHIVE => {
                let key = Key { topic: TopicId(reader.number()?), name: reader.string()? };
                let (life, extent) = (reader.number()?, reader.string()?);
                return ColdExtent::decode(&mut Reader(extent)).map(|_| Command::Archive(key, life, extent));
            }
            tag::RESEALED => return Ok(Command::Resealed(reader.number()?)),
            tag::DISCOUNT => {
                let key = Key { topic: TopicId(reader.number()?), name: reader.string()? };
                let message = Position::new(reader.number()?, reader.number()?);
                return Ok(Command::Discount(key, message, reader.number()?));
            }
            tag::PACKED => {
                return Ok(Command::Packed { number: reader.number()?, cold_after: reader.number()? });
            }
            tag::FULL => {
                let topic = TopicId(reader.number()?);
                let full = Full {
                    of_channels: reader.number()?,
                    of_bytes: reader.number()?,
                    of_loan_headroom: reader.number()?,
                };
                return Ok(Command::Full(topic, full));
            }
            tag::ON_BEHALF_OF => return Ok(Command::OnBehalfOf(SubjectId(reader.number()?))),
            tag::UNPAID => {
                return Code::try_from(reader.number::<i32>()?).map(Command::Unpaid).or(Err(Malformed));
            }
            tag::DISK_FULL => return Ok(Command::DiskFull(reader.number::<u8>()? != 0)),
            tag::DATED_EARLY => return Ok(Command::DatedEarly(reader.number()?, reader.number()?)),
            tag::DATED_IN_LEAP => return Ok(Command::DatedInLeap(reader.number()?, reader.number()?)),
            tag::LEAP_TO => return Ok(Command::LeapTo(reader.number()?)),
            tag::GAP => return Ok(Command::Gap { to: reader.number()?, powered_on_at: reader.number()? }),
            tag::NO_LEAP_SINCE => return Ok(Command::NoLeapSince(reader.number()?)),
            tag::MARK_TIMES_OF_DAY => return Ok(Command::MarkTimesOfDay),
            tag::CLOCKS_AGREE => return Ok(Command::ClocksAgree),
            tag::LEAD => {
                return Ok(Command::Lead(Lead { millis: reader.number()?, shrinks_from: reader.number()? }));
            }
            tag::TIMES_OF_DAY => return Ok(Command::TimesOfDay(TopicId(reader.number()?))),
            tag::DOUBT => return Ok(Command::Doubt(reader.number()?)),
            tag::FORGET_ERAS => return Ok(Command::ForgetEras(TopicId(reader.number()?), reader.number()?)),
            tag::RESTAMP => {
                let key = Key { topic: TopicId(reader.number()?), name: reader.string()? };
                let message = Position::new(reader.number()?, reader.number()?);
                let time = reader.number()?;
                let measured = Extent { messages: reader.number()?, bytes: reader.number()? };
                return Ok(Command::Restamp(key, message, time, measured));
            }
            tag::RESTAMPED => return Ok(Command::Restamped(TopicId(reader.number()?), reader.number()?)),
            tag::SWEPT => return Ok(Command::Swept(TopicId(reader.number()?), reader.number()?)),
            _ => {}
        }
        let (tag, origin) = Origin::decode(tag, reader)?;
        let action = match tag {
            tag::SEND => Action::Send(reader.string()?),
            tag::APPEND => Action::Append(reader.string()?),
            tag::ADMIN => Action::Admin(reader.string()?),
            tag::RELEASE => Action::Release,
            tag::CHANGE => Action::Change(
                Key { topic: TopicId(reader.number()?), name: reader.string()? },
                GroupId(reader.number()?),
                Token(reader.number()?),
                Change::from_numbers([reader.number()?, reader.number()?, reader.number()?], reader)?,
            ),
            _ => return Err(Malformed),
        };
        Ok(Command::Call(origin, action))
    }

    /// The channel that the command names, if it names one. A row's is known only when it is applied.
    #[inline]
    pub fn key(&self) -> Result<Option<Key<'a>>, Malformed> {
        Ok(match *self {
            Command::Call(_, Action::Change(key, ..)) | Command::Recall(key, ..) => Some(key),
            Command::Touch(key) | Command::Renew(key, ..) | Command::Restamp(key, ..) => Some(key),
            Command::Archive(key, ..) | Command::Discount(key, ..) | Command::Blame(key, ..) => Some(key),
            Command::DeathInFormat7(key, ..) | Command::Bind(_, key) => Some(key),
            Command::Abandon(key, ..) | Command::Acquit(key, ..) | Command::Redate(key, _) => Some(key),
            Command::Call(_, Action::Send(message)) => Some(Stored::decode(message)?.key().ok_or(Malformed)?),
            Command::Call(_, Action::Append(append)) => Some(Append::check(append)?),
            _ => None,
        })
    }
}

impl<'a> Change<'a> {
    /// Whether its answer tells the caller that some deliveries have stopped.
    pub fn stops_deliveries(self) -> bool {
        !matches!(self, Change::Commit(_) | Change::Detach { .. } | Change::Resume)
    }

    /// Whether it writes a record for a name that has none. A holder's change fails for such a name anyway.
    pub fn can_create_record(self, token: Token) -> bool {
        match self {
            Change::Attach | Change::Lease { .. } => true,
            Change::SuspendUntil(_) | Change::SuspendFor(_) | Change::Resume => token == Token(0),
            _ => false,
        }
    }

    /// Whether a token in it names the hold on whose behalf it is made.
    pub fn is_a_holder_s(self) -> bool {
        !matches!(
            self,
            Change::Attach
                | Change::Borrow { .. }
                | Change::Lease { .. }
                | Change::Delete { .. }
                | Change::Skip(_)
        )
    }

    fn to_numbers(self) -> [u64; 3] {
        match self {
            Change::Commit(position) => [1, position.life, position.seq],
            Change::Attach => [2, 0, 0],
            Change::Detach { untaken } => [3, untaken.into(), 0],
            Change::SuspendUntil(time) => [4, time, 0],
            Change::SuspendFor(duration) => [5, duration, 0],
            Change::Resume => [6, 0, 0],
            Change::Fail { reason, round, cause } => {
                let (kind, death) = match cause {
                    FailCause::Message => (7, 0),
                    FailCause::SharedInFormat7 => (181, 0),
                    FailCause::Death(death) => {
                        (182, u64::from(death.lasted) << 16 | u64::from(death.jitter) << 8)
                    }
                };
                [kind, death | u64::from(!reason.is_empty()), round.map_or(0, |round| round + 1)]
            }
            Change::Skip(position) => [180, position.life, position.seq],
            Change::Delete { force, expected_last: None } => [8, force.into(), 0],
            Change::Delete { force, expected_last: Some(last) } => {
                [13 + u64::from(force), last.life, last.seq]
            }
            Change::Borrow { turn } => [9, turn, 0],
            Change::Lease { span, condition } => [12, span.into(), lease_flags(condition)],
            Change::CommitAndSuspend { position, is_time, .. } => {
                [10 + u64::from(is_time), position.life, position.seq]
            }
        }
    }

    #[inline(always)]
    fn from_numbers([kind, first, second]: [u64; 3], rest: &mut Reader<'a>) -> Result<Change<'a>, Malformed> {
        Ok(match kind {
            1 => Change::Commit(Position::new(first, second)),
            2 => Change::Attach,
            3 => Change::Detach { untaken: first != 0 },
            4 => Change::SuspendUntil(first),
            5 => Change::SuspendFor(first),
            6 => Change::Resume,
            7 | 181 | 182 => Change::Fail {
                reason: if first as u8 == 0 {
                    ""
                } else {
                    str::from_utf8(rest.string()?).map_err(|_| Malformed)?
                },
                round: second.checked_sub(1),
                cause: match kind {
                    7 => FailCause::Message,
                    181 => FailCause::SharedInFormat7,
                    _ => FailCause::Death(Death { lasted: (first >> 16) as u32, jitter: (first >> 8) as u8 }),
                },
            },
            180 => Change::Skip(Position::new(first, second)),
            8 => Change::Delete { force: first != 0, expected_last: None },
            13 | 14 => {
                Change::Delete { force: kind == 14, expected_last: Some(Position::new(first, second)) }
            }
            9 => Change::Borrow { turn: first },
            10 | 11 => Change::CommitAndSuspend {
                position: Position::new(first, second),
                end: rest.number()?,
                is_time: kind == 11,
            },
            12 => Change::Lease {
                span: first.try_into().map_err(|_| Malformed)?,
                condition: decode_lease_condition(second, rest)?,
            },
            _ => return Err(Malformed),
        })
    }
}

/// One bit for each part of the condition. If it has a committed position, that follows the command's numbers.
fn lease_flags(condition: LeaseCondition) -> u64 {
    u64::from(condition.committed.is_some())
        | u64::from(condition.spares_attach) << 1
        | u64::from(condition.spares_loan) << 2
        | u64::from(condition.spares_lease) << 3
}

fn decode_lease_condition(flags: u64, rest: &mut Reader) -> Result<LeaseCondition, Malformed> {
    if flags >> 4 != 0 {
        return Err(Malformed);
    }
    let has = |bit: u32| flags >> bit & 1 != 0;
    let committed = if has(0) { Some(Position::new(rest.number()?, rest.number()?)) } else { None };
    Ok(LeaseCondition { committed, spares_attach: has(1), spares_loan: has(2), spares_lease: has(3) })
}

/// An entry's time, and its commands as they are encoded.
#[inline]
pub fn split_entry(data: &[u8]) -> (LogTime, Reader<'_>) {
    let mut reader = Reader(data);
    (reader.array().map_or(0, LogTime::from_le_bytes), reader)
}

/// An entry's time and its commands. Nothing may be taken after an error.
pub fn decode_entry(data: &[u8]) -> (LogTime, impl Iterator<Item = Result<Command<'_>, Malformed>>) {
    let (time, mut reader) = split_entry(data);
    (time, std::iter::from_fn(move || (!reader.is_empty()).then(|| Command::decode(&mut reader))))
}

/// The data of an entry that changes the shard's members.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Membership {
    AddLearner(ReplicaId),
    Promote(ReplicaId),
    Remove(ReplicaId),
    /// Changes no member. From here on they follow this version of the description, or a later one.
    BeginMove(u64),
    /// Makes this the only member, and ends every session. No leader proposes it.
    Salvage(ReplicaId),
    /// Gives learners a vote, and marks voters to go. Until it ends, the old and the new voters must each
    /// have a majority, and no other member changes.
    Exchange {
        coming: Vec<ReplicaId>,
        going: Vec<ReplicaId>,
    },
    /// Ends an exchange, and removes those that were going.
    Complete,
    /// Ends an exchange, and removes those that were coming.
    Revert,
    /// Changes no member, but founds another shard with the same ones.
    Split(Split),
    /// Changes no member. A salvage has made a replica that missed a split that of a descendant, whose hashes begin here.
    Narrow {
        shard: ShardId,
        first_hash: u32,
    },
}

/// Gives the upper part of a shard's hashes to a new shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Split {
    pub child: ShardId,
    pub first_hash: u32,
    /// A salvage or a restore has taken the shard back to before this split, and the child may have gone on elsewhere.
    pub is_repeat: bool,
}

impl Membership {
    pub fn encode(&self) -> Vec<u8> {
        let (kind, numbers) = match self {
            Membership::AddLearner(replica) => (1, vec![replica.0]),
            Membership::Promote(replica) => (2, vec![replica.0]),
            Membership::Remove(replica) => (3, vec![replica.0]),
            Membership::BeginMove(version) => (4, vec![*version]),
            Membership::Salvage(replica) => (5, vec![replica.0]),
            Membership::Exchange { coming, going } => {
                let list = |ids: &[ReplicaId]| [vec![ids.len() as u64], ids.iter().map(|id| id.0).collect()];
                (6, [list(coming).concat(), list(going).concat()].concat())
            }
            Membership::Complete => (7, Vec::new()),
            Membership::Revert => (8, Vec::new()),
            Membership::Split(it) => (9, vec![it.child.0.into(), it.first_hash.into(), it.is_repeat.into()]),
            &Membership::Narrow { shard, first_hash } => (10, vec![shard.0.into(), first_hash.into()]),
        };
        let mut out = vec![kind];
        numbers.into_iter().for_each(|number| out.number(number));
        out
    }

    pub fn decode(data: &[u8]) -> Result<Membership, Malformed> {
        let replica = |reader: &mut Reader| reader.number().map(ReplicaId);
        let list = |reader: &mut Reader| -> Result<Vec<ReplicaId>, Malformed> {
            (0..reader.number::<u8>()?).map(|_| replica(reader)).collect()
        };
        let reader = &mut Reader(data);
        match reader.number::<u8>()? {
            1 => Ok(Membership::AddLearner(replica(reader)?)),
            2 => Ok(Membership::Promote(replica(reader)?)),
            3 => Ok(Membership::Remove(replica(reader)?)),
            4 => Ok(Membership::BeginMove(reader.number()?)),
            5 => Ok(Membership::Salvage(replica(reader)?)),
            6 => Ok(Membership::Exchange { coming: list(reader)?, going: list(reader)? }),
            7 => Ok(Membership::Complete),
            8 => Ok(Membership::Revert),
            9 => Ok(Membership::Split(Split {
                child: ShardId(reader.number()?),
                first_hash: reader.number()?,
                is_repeat: reader.number::<u8>()? != 0,
            })),
            10 => Ok(Membership::Narrow { shard: ShardId(reader.number()?), first_hash: reader.number()? }),
            _ => Err(Malformed),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    #[test]
    fn rows_and_their_handles_keep_their_encoding() {
        let fingerprint = Fingerprint([1, 2, 3, 4]);
        let origin = Origin { session: SessionId(5), number: 9, awaited: 6, fingerprint, previous: 2 };
        let encoded = |command: Command| {
            let mut bytes = Vec::new();
            command.encode(&mut bytes);
            bytes
        };
        assert_eq!(
            encoded(Command::Bind(Handle(258), Key { topic: TopicId(3), name: b"a" })),
            [90, 2, 1, 3, 1, b'a']
        );
        assert_eq!(encoded(Command::Unbind(15)), [91, 15]);
        assert_eq!(
            encoded(Command::Row(origin, Handle(258), &[8])),
            [92, 5, 9, 6, 1, 2, 3, 4, 7, 2, 1, 1, 8]
        );
        assert_eq!(
            encoded(Command::AppendRow(origin, Handle(258), &[8])),
            [93, 5, 9, 6, 1, 2, 3, 4, 7, 2, 1, 1, 8]
        );
    }

    proptest! {
        #[test]
        fn commands_round_trip(time: u64, [a, b, c]: [u64; 3], small: u32, kind in 1..=11u64, bytes: Vec<u8>) {
            let origin = Origin { session: SessionId(a), number: b, awaited: small, fingerprint: Fingerprint([1, 2, 3, 4]), previous: 0 };
            let key = Key { topic: TopicId(small), name: &bytes };
            let change = Change::from_numbers([kind, b, c], &mut Reader(&[1, 5])).unwrap();
            let condition = LeaseCondition {
                committed: (a % 2 == 0).then(|| Position::new(b, c)),
                spares_attach: b % 2 == 0,
                spares_loan: c % 2 == 0,
                spares_lease: small % 2 == 0,
            };
            let commands = [
                Command::Open([3; 16], SubjectId(a)),
                Command::Call(origin, Action::Release),
                Command::Forget(SessionId(c)),
                Command::Topics(&bytes),
                Command::Describe(&bytes),
                Command::DescribeDiff(&bytes),
                Command::TopicsDiff(&bytes),
                Command::Recall(key, GroupId(small), Token(a)),
                Command::Abandon(key, GroupId(small), Token(a), Evidence::Certain, Death { lasted: b as u32, jitter: c as u8 }),
                Command::Blame(key, GroupId(small), Token(a), Evidence::Doubtful, Death { lasted: b as u32, jitter: c as u8 }, Overrun { session: SessionId(c), message: Position::new(b, c) }),
                Command::DeathInFormat7(key, GroupId(small), Token(a), format7::Death { evidence: format7::Evidence::Certain, overrun: None }),
                Command::DeathInFormat7(key, GroupId(small), Token(a), format7::Death { evidence: format7::Evidence::Doubtful, overrun: None }),
                Command::DeathInFormat7(key, GroupId(small), Token(a), format7::Death { evidence: format7::Evidence::Shared, overrun: None }),
                Command::DeathInFormat7(key, GroupId(small), Token(a), format7::Death { evidence: format7::Evidence::Shared, overrun: Some((Overrun { session: SessionId(c), message: Position::new(b, c) }, a % 2 == 0)) }),
                Command::Call(origin, Action::Change(key, GroupId(small), Token(a), Change::Fail { reason: ["", "why"][small as usize % 2], round: None, cause: FailCause::Death(Death { lasted: b as u32, jitter: c as u8 }) })),
                Command::Acquit(key, GroupId(small), Position::new(a, b), Token(a)),
                Command::Call(origin, Action::Change(key, GroupId(small), Token(0), Change::Skip(Position::new(b, c)))),
                Command::Touch(key),
                Command::Renew(key, GroupId(small), Token(a), b),
                Command::Call(origin, Action::Change(key, GroupId(small), Token(0), Change::Lease { span: small, condition })),
                Command::Swept(TopicId(small), b),
                Command::ForgetEras(TopicId(small), small),
                Command::Restamp(key, Position::new(a, b), c, Extent { messages: b, bytes: a }),
                Command::Restamped(TopicId(small), small),
                Command::Resealed(a),
                Command::Discount(key, Position::new(a, b), c),
                Command::DiskFull(a % 2 == 0),
                Command::EnterGeneration,
                Command::Redate(key, a),
                Command::VoidEarlierOffsets,
                Command::Doubt(a),
                Command::DatedEarly(a, b),
                Command::DatedInLeap(a, b),
                Command::ClocksAgree,
                Command::LeapTo(a),
                Command::NoLeapSince(a),
                Command::Gap { to: a, powered_on_at: b },
                Command::MarkTimesOfDay,
                Command::Lead(Lead { millis: a, shrinks_from: b }),
                Command::TimesOfDay(TopicId(a as u32)),
                Command::OnBehalfOf(SubjectId(a)),
                Command::Unpaid(Code::QuotaExceeded),
                Command::Full(TopicId(small), Full { of_channels: a, of_bytes: b, of_loan_headroom: c }),
                Command::Call(origin, Action::Send(&bytes)),
                Command::Call(Origin { previous: c, ..origin }, Action::Send(&bytes)),
                Command::Call(Origin { previous: b.wrapping_sub(a % 40), ..origin }, Action::Send(&bytes)),
                Command::Call(origin, Action::Append(&bytes)),
                Command::Row(Origin { number: b.max(1), previous: c % b.max(1), ..origin }, Handle(7), &bytes),
                Command::AppendRow(Origin { number: b.max(1), previous: c % b.max(1), ..origin }, Handle(7), &bytes),
                Command::Call(origin, Action::Admin(&bytes)),
                Command::Call(origin, Action::Change(key, GroupId(small), Token(a), change)),
            ];
            let mut entry = time.to_le_bytes().to_vec();
            commands.iter().for_each(|command| command.encode(&mut entry));
            let (decoded_time, decoded) = decode_entry(&entry);
            prop_assert_eq!(decoded_time, time);
            prop_assert_eq!(decoded.collect::<Result<Vec<_>, _>>().unwrap(), commands);
        }
    }
}
