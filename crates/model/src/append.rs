//! An append as it lies in the log, and its outcome as a session keeps it.
//!
//! ```text
//! append  topic | channel | mode | form | order | flags | [id (16) | epoch | place] | [life | seq] | [group | life | seq]
//!         | [generation] | [group | effects, as protobuf] | [life] | count | (length | message)*
//! ```
//!
//! The flags say whether the optional parts are there: the producer, the expected last position, the message that
//! must be unread, the generation of the expected last position, the effects, and the expected life. Two more say
//! that it [ends or answers a turn](Append::steers_turn).
//!
//! Each message is whole, with its own checksum and its channel's name, so nothing that reads, moves or
//! transfers messages knows that they came together. In [a row](crate::command::Command::AppendRow) the channel is empty, and the
//! messages are nameless.

use prost::Message as _;
use runnel_proto::Position;
use runnel_proto::wire::append::Mode;
use runnel_proto::wire::{self, Appended};

use crate::channel::{Key, Producer, Terms, decode_form, encode_form, is_accepted};
use crate::codec::{Malformed, Put, Reader};
use crate::ids::{GroupId, LogTime, TopicId};
use crate::message::{NameHash, Stored};

/// A message without headers seldom takes more beside its body and its name.
const USUAL_ENVELOPE_BYTES: usize = 32;

pub(crate) const HAS_PRODUCER: u8 = 1;
const HAS_EXPECTED_LAST: u8 = 2;
const HAS_EXPECTED_UNREAD: u8 = 4;
const HAS_EXPECTED_GENERATION: u8 = 8;
const HAS_EFFECTS: u8 = 16;
const STEERS_TURN: u8 = 32;
const HAS_EXPECTED_LIFE: u8 = 64;
const HAS_RESERVE: u8 = 128;
/// Set in each entry with a producer or a generation. See [`Terms::is_of_format_7`].
const IS_AFTER_FORMAT_7: u16 = 256;

/// More than a stop takes with the longest id and key.
const STEERING_BYTES: usize = 4 << 10;
const STEERING_STARTS: [&[u8]; 4] =
    [br#"{"type":"stop","#, br#"{"type":"skip","#, br#"{"type":"reply","#, br#"{"type":"deleted","#];

fn steers_turn(append: &wire::Append) -> bool {
    let is_steering = |send: &wire::Send| {
        send.body.len() <= STEERING_BYTES
            && send.headers.is_empty()
            && STEERING_STARTS.iter().any(|start| send.body.starts_with(start))
    };
    append.effects.is_some_and(|effects| matches!(effects.group, Some(wire::effects::Group::Wake(_))))
        && !append.messages.is_empty()
        && append.messages.iter().all(is_steering)
}

/// An encoded append, taken apart.
#[derive(Clone, Debug)]
pub struct Append<'a> {
    /// Its channel.
    pub key: Key<'a>,
    /// Its conditions.
    pub terms: Terms<'a>,
    /// The generation in which its caller saw the positions that it names.
    pub expected_generation: Option<u64>,
    /// What else it does, and to which group.
    pub effects: Option<(GroupId, wire::Effects)>,
    /// Whether it has only stops, deletions and small replies, without which a full conversation might never drain. It is logged,
    /// and not worked out when it is applied, so that an entry of an earlier release keeps its outcome.
    pub steers_turn: bool,
    /// Whether it may use [the reserve](crate::channel::Record::has_reserve) behind the headroom. Earlier entries may not.
    pub has_reserve: bool,
    messages: &'a [u8],
}

impl<'a> Append<'a> {
    /// Appends the encoding of a call that the leader took at `time`. Only `expected_unread` and `effects` use `group`.
    pub fn encode(out: &mut Vec<u8>, key: Key, group: GroupId, time: LogTime, append: &wire::Append) {
        Append::encode_as(out, (key, None), group, time, append);
    }

    /// The same, but with a `hash` it has the name nowhere. The append must then [fit a row](Append::fits_row).
    pub fn encode_as(
        out: &mut Vec<u8>,
        (key, hash): (Key, Option<NameHash>),
        group: GroupId,
        time: LogTime,
        append: &wire::Append,
    ) {
        out.number(key.topic.0);
        out.string(if hash.is_some() { &[] } else { key.name });
        out.push(append.mode() as u8);
        encode_form(append.form.as_ref().unwrap_or(&wire::Form::default()), out);
        out.string(&append.order);
        let producer_flag = if append.producer.is_some() { HAS_PRODUCER } else { 0 };
        let expected_last_flag = if append.expected_last.is_some() { HAS_EXPECTED_LAST } else { 0 };
        let expected_unread_flag = if append.expected_unread.is_some() { HAS_EXPECTED_UNREAD } else { 0 };
        let generation_flag = if append.expected_generation.is_some() { HAS_EXPECTED_GENERATION } else { 0 };
        let effects_flag = if append.effects.is_some() { HAS_EFFECTS } else { 0 };
        let life_flag = if append.expected_life != 0 { HAS_EXPECTED_LIFE } else { 0 };
        let steering_flag = if steers_turn(append) { STEERS_TURN | HAS_RESERVE } else { 0 };
        let format_flag = if producer_flag | generation_flag != 0 { IS_AFTER_FORMAT_7 } else { 0 };
        out.number(
            format_flag
                | u16::from(
                    life_flag
                        | steering_flag
                        | producer_flag
                        | expected_last_flag
                        | expected_unread_flag
                        | generation_flag
                        | effects_flag,
                ),
        );
        if let Some(producer) = Producer::of(append) {
            producer.encode(out);
        }
        if let Some(Position { life, seq }) = append.expected_last {
            out.number(life);
            out.number(seq);
        }
        if let Some(Position { life, seq }) = append.expected_unread {
            out.number(group.0);
            out.number(life);
            out.number(seq);
        }
        if let Some(generation) = append.expected_generation {
            out.number(generation);
        }
        if let Some(effects) = &append.effects {
            out.number(group.0);
            out.string(&effects.encode_to_vec());
        }
        if append.expected_life != 0 {
            out.number(append.expected_life);
        }
        out.number(append.messages.len() as u64);
        let mut message = Vec::new();
        for send in &append.messages {
            message.clear();
            message.reserve(send.body.len() + key.name.len() + USUAL_ENVELOPE_BYTES);
            match hash {
                Some(hash) => Stored::encode_nameless(&mut message, key.topic, hash, time, send),
                None => Stored::encode(&mut message, key.topic, key.name, time, send),
            }
            out.string(&message);
        }
    }

    /// Leaves the messages as they are.
    pub fn decode(bytes: &'a [u8]) -> Result<Append<'a>, Malformed> {
        let reader = &mut Reader(bytes);
        let key = Key { topic: TopicId(reader.number()?), name: reader.string()? };
        let mode = Mode::try_from(reader.number::<i32>()?).map_err(|_| Malformed)?;
        let (form, order, flags) = (decode_form(reader)?, reader.string()?, reader.number::<u16>()?);
        let (is_after_format_7, flags) = (
            flags & IS_AFTER_FORMAT_7 != 0,
            u8::try_from(flags & !IS_AFTER_FORMAT_7).map_err(|_| Malformed)?,
        );
        let producer = (flags & HAS_PRODUCER != 0).then(|| Producer::decode(reader)).transpose()?;
        let expected_last = match flags & HAS_EXPECTED_LAST {
            0 => None,
            _ => Some(Position::new(reader.number()?, reader.number()?)),
        };
        let expected_unread = match flags & HAS_EXPECTED_UNREAD {
            0 => None,
            _ => Some((GroupId(reader.number()?), Position::new(reader.number()?, reader.number()?))),
        };
        let expected_generation =
            (flags & HAS_EXPECTED_GENERATION != 0).then(|| reader.number()).transpose()?;
        let effects = match flags & HAS_EFFECTS {
            0 => None,
            _ => Some((
                GroupId(reader.number()?),
                wire::Effects::decode(reader.string()?).map_err(|_| Malformed)?,
            )),
        };
        let expected_life = (flags & HAS_EXPECTED_LIFE != 0).then(|| reader.number()).transpose()?;
        let terms = Terms {
            mode,
            form,
            order,
            producer,
            expected_last,
            expected_life,
            expected_unread,
            count: reader.number()?,
            is_of_format_7: !is_after_format_7 && flags & (HAS_PRODUCER | HAS_EXPECTED_GENERATION) != 0,
        };
        let steers_turn = flags & STEERS_TURN != 0;
        let has_reserve = flags & HAS_RESERVE != 0;
        Ok(Append { key, terms, expected_generation, effects, steers_turn, has_reserve, messages: reader.0 })
    }

    /// Its messages, each after its length.
    pub(crate) fn encoded_messages(&self) -> &'a [u8] {
        self.messages
    }

    /// The skipped message, if this stands for an operator's `skip`.
    pub fn skip(&self) -> Option<Position> {
        match self.effects?.1.group? {
            wire::effects::Group::Skip(message) => Some(message),
            _ => None,
        }
    }

    /// Gives its channel, if all of it can be decoded.
    pub fn check(bytes: &'a [u8]) -> Result<Key<'a>, Malformed> {
        let append = Append::decode(bytes)?;
        let mut reader = Reader(append.messages);
        (0..append.terms.count).try_for_each(|_| Stored::decode(reader.string()?).map(drop))?;
        if reader.is_empty() { Ok(append.key) } else { Err(Malformed) }
    }

    /// Whether an append is of the kind that streams consist of: it adds messages, and does nothing to a group.
    pub fn fits_row(append: &wire::Append) -> bool {
        !append.messages.is_empty() && append.effects.is_none()
    }

    /// Checks that all of a row's append can be decoded, and that it has the name nowhere.
    pub fn check_row(bytes: &'a [u8]) -> Result<(), Malformed> {
        let append = Append::decode(bytes)?;
        let mut reader = Reader(append.messages);
        for _ in 0..append.terms.count {
            Stored::decode(reader.string()?)?.key().map_or(Ok(()), |_| Err(Malformed))?;
        }
        let fits = append.key.name.is_empty() && append.terms.count != 0 && append.effects.is_none();
        if fits && reader.is_empty() { Ok(()) } else { Err(Malformed) }
    }

    /// What a row's append would have been with its channel's name.
    pub fn with_name(bytes: &[u8], name: &[u8]) -> Result<Vec<u8>, Malformed> {
        let (append, mut rest, mut out) = (Append::decode(bytes)?, Reader(bytes), Vec::new());
        out.number(rest.number::<u32>()?);
        rest.string()?;
        out.string(name);
        out.extend_from_slice(&rest.0[..rest.0.len() - append.messages.len()]);
        for message in append.messages() {
            let (stored, mut named) = (Stored::verify(message)?, Vec::new());
            stored.matches(Key { name, ..append.key }).then_some(()).ok_or(Malformed)?;
            Stored::encode_content(&mut named, stored.topic, name, stored.time, stored.content());
            out.string(&named);
        }
        Ok(out)
    }

    /// Each an encoded [`Stored`], within the bytes that were decoded.
    pub fn messages(&self) -> impl Iterator<Item = &'a [u8]> + use<'a> {
        let mut reader = Reader(self.messages);
        std::iter::from_fn(move || reader.string().ok())
    }
}

/// An [`Appended`] in no more room than any other outcome, of which a node keeps one for each call in flight.
/// A `seq` and a producer's numbers are below 2^53, so seven bytes hold them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Receipt {
    /// Twice the verdict, plus 1 if the channel is closed, plus [`IGNORED_MESSAGES`].
    kind: u8,
    life: [u8; 8],
    seq: [u8; 7],
    producer: [u8; 7],
}

/// Set in a receipt's kind if the verdict is `EXISTS` and the append had messages, which were therefore not stored.
const IGNORED_MESSAGES: u8 = 0x80;

impl Receipt {
    pub fn new(appended: Appended, has_messages: bool) -> Receipt {
        let mut receipt = Receipt::from(appended);
        if has_messages && appended.verdict() == wire::appended::Verdict::Exists {
            receipt.kind |= IGNORED_MESSAGES;
        }
        receipt
    }

    /// Whether the sends that were pipelined behind the append may be stored.
    pub fn is_success(self) -> bool {
        Appended::from(self).verdict().refusal(self.kind & IGNORED_MESSAGES != 0).is_none()
    }

    pub fn from_numbers([kind, life, seq, producer]: [u64; 4]) -> Receipt {
        let [[seq @ .., _], [producer @ .., _]] = [seq, producer].map(u64::to_le_bytes);
        Receipt { kind: kind as u8, life: life.to_le_bytes(), seq, producer }
    }

    pub fn is_accepted(self) -> bool {
        is_accepted(Appended::from(self).verdict())
    }

    pub fn to_numbers(self) -> [u64; 4] {
        let wide = |bytes: &[u8]| bytes.iter().rfold(0, |number, &byte| number << 8 | u64::from(byte));
        [self.kind.into(), wide(&self.life), wide(&self.seq), wide(&self.producer)]
    }
}

impl From<Appended> for Receipt {
    fn from(Appended { verdict, end, closed, producer, .. }: Appended) -> Receipt {
        let Position { life, seq } = end.unwrap_or_default();
        Receipt::from_numbers([2 * verdict as u64 + u64::from(closed), life, seq, producer])
    }
}

impl From<Receipt> for Appended {
    fn from(receipt: Receipt) -> Appended {
        let [kind, life, seq, producer] = receipt.to_numbers();
        let end = (life != 0).then(|| Position::new(life, seq));
        Appended {
            verdict: (receipt.kind & !IGNORED_MESSAGES) as i32 / 2,
            end,
            closed: kind % 2 == 1,
            producer,
            // A session ends with its generation, so the leader adds the present one.
            generation: 0,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use runnel_proto::wire::form::Expiry;

    proptest! {
        #[test]
        fn an_append_round_trips_and_no_part_of_one_passes(
            mode in 0..3, bodies: Vec<Vec<u8>>, content_type: String, closed: bool, order: Vec<u8>,
            expiry: Option<(bool, u64)>, cut: prop::sample::Index,
            producer in prop::option::of((any::<Vec<u8>>(), any::<u64>(), 0..1_u64 << 53)), part in 0..1_024_u32, has_more_parts: bool,
            expected_last: Option<(u64, u64)>, abandon_after: Option<u64>, unread: Option<(u64, u64)>,
            expected_generation: Option<u64>, suspension: Option<u64>, expected_life in prop::option::of(1_u64..),
        ) {
            let expiry = expiry.map(|(is_ttl, it)| if is_ttl { Expiry::Ttl(it) } else { Expiry::ExpiresAt(it) });
            let form = wire::Form { content_type, closed, expiry, abandon_after: abandon_after.unwrap_or(0), abandoned: false };
            let expected_last = expected_last.map(|(life, seq)| Position::new(life, seq));
            let call = wire::Append {
                expected_last,
                expected_generation,
                expected_life: expected_life.unwrap_or(0),
                effects: suspension.map(|span| wire::Effects { group: Some(wire::effects::Group::SuspendFor(span)), trim_through: None }),
                expected_unread: unread.map(|(life, seq)| Position::new(life, seq)),
                mode,
                part,
                has_more_parts,
                messages: bodies.iter().map(|body| wire::Send { body: body.clone().into(), headers: vec![] }).collect(),
                form: Some(form.clone()),
                order: order.clone().into(),
                producer: producer.map(|(id, epoch, seq)| wire::Producer { id: id.into(), epoch, seq }),
                ..wire::Append::default()
            };
            let (key, mut bytes) = (Key { topic: TopicId(3), name: b"chat" }, Vec::new());
            Append::encode(&mut bytes, key, GroupId(5), 7, &call);
            prop_assert_eq!(Append::check(&bytes), Ok(key));
            prop_assert!(Append::check(&bytes[..cut.index(bytes.len())]).is_err());

            if Append::fits_row(&call) {
                let mut row = Vec::new();
                Append::encode_as(&mut row, (key, Some(NameHash::of(key.name))), GroupId(5), 7, &call);
                prop_assert_eq!((Append::check_row(&row), Append::with_name(&row, key.name)), (Ok(()), Ok(bytes.clone())));
                prop_assert!(Append::check_row(&row[..cut.index(row.len())]).is_err());
            }
            prop_assert!(Append::check_row(&bytes).is_err());

            let owner = bytes::Bytes::from(bytes);
            let append = Append::decode(&owner).unwrap();
            let (producer, count) = (Producer::of(&call), bodies.len() as u64);
            let expected_unread = call.expected_unread.map(|message| (GroupId(5), message));
            let terms = Terms { mode: call.mode(), form, order: &order, producer, expected_last, expected_life, expected_unread, count, is_of_format_7: false };
            prop_assert_eq!((&append.terms, append.expected_generation), (&terms, expected_generation));
            prop_assert_eq!(append.effects, call.effects.map(|effects| (GroupId(5), effects)));
            let body = |message| Stored::verify(message).unwrap().to_wire(Position::START, &owner).unwrap().body;
            prop_assert_eq!(append.messages().map(body).collect::<Vec<_>>(), bodies);
        }
    }
}
