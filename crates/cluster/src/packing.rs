//! What is [packed](runnel_proto::packing) on a link between nodes: the commands in Raft's entries.

use prost::encoding::{DecodeContext, WireType, decode_key, skip_field};
use runnel_model::codec::Reader;
use runnel_model::packing::{Splitter, write};
use runnel_proto::packing::{Packing, Protocol, Record};

/// The numbers of the fields on the way from a frame to an entry's commands. See [`crate::peer`].
const ITEM: u32 = 1;
const RAFT: u32 = 1;
const ENTRIES: u32 = 12;
const DATA: u32 = 3;
/// A Raft message begins with its shard, unless that is the control group.
const SHARD_KEY: u8 = 1 << 3;

/// The [`Item`](crate::peer::Item)s of one direction of a link.
#[derive(Debug)]
pub struct Items;

impl Protocol for Items {
    const MAX_UNPACKED_BYTES: usize = 1 << 20;
    /// A fault in a slot would otherwise reach a follower's log, in every later message of its channel.
    const HAS_CHECKSUM: bool = true;

    fn pack<'a>(item: &'a [u8], key: &mut Vec<u8>, out: &mut Packing<'a, Self>) {
        let mut splitter = Splitter { rest: item, key, out };
        if let Some(message) = fields(item, ITEM).flat_map(|item| fields(item, RAFT)).next()
            && let [SHARD_KEY, from_shard @ ..] = message
            && let Ok(shard) = Reader(from_shard).number()
        {
            for data in fields(message, ENTRIES).flat_map(|entry| fields(entry, DATA)) {
                splitter.entry(shard, data);
            }
        }
        splitter.finish();
    }

    #[inline]
    fn write(record: Record, out: &mut Vec<u8>) -> Option<()> {
        write(record, out)
    }
}

/// The contents of a message's fields with this number, up to anything that is malformed.
fn fields(mut message: &[u8], wanted: u32) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        while !message.is_empty() {
            let (number, wire_type) = decode_key(&mut message).ok()?;
            if (number, wire_type) == (wanted, WireType::LengthDelimited) {
                let length = prost::decode_length_delimiter(&mut message).ok()?;
                return message.split_off(..length);
            }
            skip_field(wire_type, number, &mut message, DecodeContext::default()).ok()?;
        }
        None
    })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use runnel_model::append::Append;
    use runnel_model::channel::Key;
    use runnel_model::command::{Action, Change, Command, Origin};
    use runnel_model::fingerprint::Fingerprint;
    use runnel_model::handles::Handle;
    use runnel_model::ids::{GroupId, SessionId, SubjectId, TopicId};
    use runnel_model::message::{NameHash, Stored};
    use runnel_proto::packing::{Packer, Unpacker};
    use runnel_proto::{Position, Token, frame, wire};

    use super::*;
    use crate::peer::{Entry, Item, Kind, RaftMessage};

    #[derive(Clone, Copy, Debug)]
    enum Form {
        Send,
        Row,
        Append,
        Commit,
        AppendRow,
    }

    #[derive(Clone, Copy, Debug)]
    struct Sender {
        session: u64,
        payer: u64,
        channel: u16,
    }

    const FORMS: [Form; 5] = [Form::Send, Form::Row, Form::Append, Form::Commit, Form::AppendRow];
    const ALICE: Sender = Sender { session: 1, payer: 0, channel: 1 };

    fn call(
        form: Form,
        Sender { session, payer, channel }: Sender,
        [number, distance]: [u64; 2],
        text: &str,
    ) -> Vec<u8> {
        let (name, time) = (format!("conversation-{channel:027}"), 1_800_000_000_000 + number);
        let key = Key { topic: TopicId(1), name: name.as_bytes() };
        let body = format!(r#"{{"type":"text-delta","id":"Zq81mXk0aPo4","delta":"{text}"}}"#);
        let send = wire::Send { body: body.into(), headers: vec![] };
        let (fingerprint, previous) =
            (Fingerprint((number as u32).to_le_bytes()), number.saturating_sub(distance));
        let origin = Origin { session: SessionId(session), number, awaited: 3, fingerprint, previous };
        let (mut inner, mut out) = (Vec::new(), Vec::new());
        if payer != 0 {
            Command::OnBehalfOf(SubjectId(payer)).encode(&mut out);
        }
        let command = match form {
            Form::Send => {
                Stored::encode(&mut inner, key.topic, key.name, time, &send);
                Command::Call(origin, Action::Send(&inner))
            }
            Form::Row => {
                Stored::encode_nameless(&mut inner, key.topic, NameHash::of(key.name), time, &send);
                Command::Row(origin, Handle(channel), &inner)
            }
            Form::Append | Form::AppendRow => {
                let producer = Some(wire::Producer { id: "loan".into(), epoch: 9, seq: number });
                let append = wire::Append { messages: vec![send; 2], producer, ..wire::Append::default() };
                let hash = matches!(form, Form::AppendRow).then(|| NameHash::of(key.name));
                Append::encode_as(&mut inner, (key, hash), GroupId(1), time, &append);
                match hash {
                    Some(_) => Command::AppendRow(origin, Handle(channel), &inner),
                    None => Command::Call(origin, Action::Append(&inner)),
                }
            }
            Form::Commit => Command::Call(
                origin,
                Action::Change(key, GroupId(1), Token(7), Change::Commit(Position::new(4, number))),
            ),
        };
        command.encode(&mut out);
        out
    }

    fn frame_of(commands: &[u8]) -> Vec<u8> {
        let entries = vec![Entry { term: 2, membership: false, data: [&[0; 8], commands].concat().into() }];
        let mut writer = frame::Writer::default();
        writer.push(&Item {
            kind: Some(Kind::Raft(RaftMessage { shard: 3, term: 2, entries, ..RaftMessage::default() })),
        });
        writer.take()
    }

    fn ends(slots: usize) -> (Packer<Items>, Unpacker<Items>) {
        let mut packer = Packer::default();
        packer.allow(slots);
        (packer, Unpacker::new(slots))
    }

    /// What the last call takes after the others, beyond an empty entry.
    fn packed_bytes(calls: &[Vec<u8>]) -> usize {
        let (mut packer, _) = ends(8);
        let sizes = calls.iter().map(|call| packer.pack(&frame_of(call)).len());
        Vec::from_iter(sizes)[calls.len() - 1] - packer.pack(&frame_of(&[])).len()
    }

    proptest! {
        #[test]
        fn entries_come_back_byte_for_byte_even_if_they_are_damaged(
            calls in prop::collection::vec((0..5_usize, 0..2_u64, 0..3_u16, 1..400_u64, 1..500_u64, "[ab\"]{0,4}"), 1..60),
            changes in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 0..3),
            slots in 0..30_usize,
        ) {
            let (mut packer, mut unpacker) = ends(slots);
            for calls in calls.chunks(6) {
                let mut commands = Vec::from_iter(calls.iter().flat_map(|(form, payer, channel, number, distance, text)| {
                    call(FORMS[*form], Sender { session: 1, payer: *payer, channel: *channel }, [*number, *distance], text)
                }));
                changes.iter().for_each(|(at, byte)| *at.get_mut(&mut commands) = *byte);
                let plain = frame_of(&commands);
                prop_assert_eq!(unpacker.unpack(packer.pack(&plain).split_off(4).into()).unwrap(), &plain[4..]);
            }
        }

        #[test]
        fn a_damaged_frame_is_refused_or_gives_the_same_items(
            calls in prop::collection::vec((0..5_usize, 0..3_u16, 1..400_u64, "[ab\"]{0,4}"), 1..20),
            changes in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 1..6),
        ) {
            let (mut packer, mut unpacker) = ends(8);
            let plain = frame_of(&Vec::from_iter(calls.iter().flat_map(|(form, channel, number, text)| {
                call(FORMS[*form], Sender { channel: *channel, ..ALICE }, [*number, 1], text)
            })));
            let (mut packed, mut items) = (packer.pack(&plain).split_off(4), Vec::new());
            changes.iter().for_each(|(at, byte)| *at.get_mut(&mut packed) = *byte);
            prop_assert!(unpacker.unpack_into(&packed, &mut items).is_err() || items == plain[4..]);
        }
    }

    #[test]
    fn each_frequent_command_shrinks_to_little_more_than_its_text_and_its_checksums() {
        let sizes = FORMS.map(|form| {
            packed_bytes(&[[900, 1], [901, 1]].map(|at| call(form, ALICE, at, &at[0].to_string())))
        });
        assert!(sizes.iter().zip([22, 22, 42, 14, 42]).all(|(&size, most)| size <= most), "{sizes:?}");
    }

    #[test]
    fn the_right_guess_saves_nothing_for_another_channel_session_or_payer() {
        let others =
            [Sender { channel: 2, ..ALICE }, Sender { session: 2, ..ALICE }, Sender { payer: 2, ..ALICE }];
        for (form, mallory) in FORMS.into_iter().flat_map(|form| others.map(|it| (form, it))) {
            let after_secret = |guess| {
                let calls = [(mallory, 10, "x"), (ALICE, 11, "hunter42"), (mallory, 12, guess)];
                packed_bytes(&calls.map(|(sender, number, text)| call(form, sender, [number, 1], text)))
            };
            assert_eq!(after_secret("hunter42"), after_secret("zzzzzzzz"));
        }
    }

    #[test]
    fn a_frame_that_does_not_fit_the_slots_is_refused() {
        let (mut packer, mut unpacker) = ends(8);
        let [first, _lost, third] = [1, 2, 3]
            .map(|number| packer.pack(&frame_of(&call(Form::Row, ALICE, [number, 1], "a"))).split_off(4));
        assert!(unpacker.unpack(first.into()).is_ok() && unpacker.unpack(third.into()).is_err());
    }
}
