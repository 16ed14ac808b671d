use bytes::{Bytes, BytesMut};
use proptest::prelude::*;

use super::*;
use crate::frame::{self, LENGTH_BYTES, Writer};
use crate::wire::{
    Answer, Append, Appended, Call, Delivery, Empty, Event, Followed, Header, Message, Request, Send, answer,
    call, event, request,
};
use crate::{Code, Error, Position};

fn packer<P: Protocol>(slots: usize) -> Packer<P> {
    let mut packer = Packer::default();
    packer.allow(slots);
    packer
}

fn framed(items: &[impl prost::Message]) -> Vec<u8> {
    let mut writer = Writer::default();
    items.iter().for_each(|item| writer.push(item));
    writer.take()
}

/// The items of some frames, as they are encoded.
fn unpacked<P: Protocol>(unpacker: &mut Unpacker<P>, frames: &[u8]) -> Result<Vec<u8>, Error> {
    let (mut received, mut items) = (BytesMut::from(frames), Vec::new());
    while let Some(frame) = frame::split(&mut received)? {
        items.extend(unpacker.unpack(frame)?);
    }
    Ok(items)
}

fn send(channel: &str, number: u64, body: &str) -> Request {
    let kind = Some(call::Kind::Send(Send { body: body.to_owned().into(), headers: vec![] }));
    let call =
        Call { shard: 3, number, channel: channel.to_owned().into(), salt: 7, kind, ..Call::default() };
    Request { kind: Some(request::Kind::Call(call)) }
}

fn delivery(token: u64, seq: u64, body: &str) -> Event {
    let (position, body) = (Some(Position::new(9, seq)), body.to_owned().into());
    let message = Some(Message { position, time: 1_800_000_000_000 + seq, body, headers: vec![] });
    Event { kind: Some(event::Kind::Delivery(Delivery { shard: 3, token, message, writer_tag: 0 })) }
}

fn chunk(text: &str) -> String {
    format!(r#"{{"type":"text-delta","id":"Zq81mXk0aPo4","delta":"{text}"}}"#)
}

/// What the last item takes after the others.
fn packed_bytes<P: Protocol>(items: &[impl prost::Message]) -> usize {
    let (mut packer, (earlier, last)) = (packer::<P>(8), items.split_at(items.len() - 1));
    packer.pack(&framed(earlier));
    packer.pack(&framed(last)).len() - LENGTH_BYTES - 1
}

fn number() -> impl Strategy<Value = u64> {
    (any::<u64>(), 0..90_u32).prop_map(|(number, shift)| number.unbounded_shr(shift))
}

fn body() -> impl Strategy<Value = Bytes> {
    prop_oneof![
        8 => r#"(\{"a":")?[ab":]{0,12}("\})?"#.prop_map(String::into_bytes),
        4 => "[a-c]{0,3}".prop_map(|text| chunk(&text).into_bytes()),
        2 => any::<Vec<u8>>(),
        1 => prop_oneof![15..21_usize, 290..310_usize].prop_map(|count| chunk("a").repeat(count).into_bytes()),
    ]
    .prop_map(Bytes::from)
}

fn headers() -> impl Strategy<Value = Vec<Header>> {
    prop_oneof![4 => Just(vec![]), 1 => body().prop_map(|value| vec![Header { name: "h".into(), value }])]
}

prop_compose! {
    fn request()(
        [number, awaited, salt, previous, elapsed] in [(); 5].map(|()| number()),
        [shard, token] in [0..2_u32, 0..2_u32],
        [channel, on_behalf_of] in ["[ab]?|a{60}", "c?"],
        (body, headers, kind) in (body(), headers(), 0..6),
    ) -> Request {
        let send = Send { body, headers };
        let kind = Some(match kind {
            0 => call::Kind::Commit(Position::new(salt, previous)),
            1 => call::Kind::Append(Box::new(Append { messages: vec![send.clone(), send], ..Append::default() })),
            2 => call::Kind::Inspect(Empty {}),
            _ => call::Kind::Send(send),
        });
        let call = Call {
            shard, number, previous, kind, awaited: awaited as u32, salt: salt as u32, token: token.into(),
            channel: channel.into(), on_behalf_of: on_behalf_of.into(), elapsed: (elapsed as u32).checked_sub(1),
            ..Call::default()
        };
        Request { kind: Some(request::Kind::Call(call)) }
    }
}

prop_compose! {
    fn event()(
        [number, life, seq, time] in [(); 4].map(|()| number()),
        (shard, token, body, headers, kind) in (0..2_u32, 0..3_u64, body(), headers(), 0..10),
        writer_tag in prop::sample::select(&[0, 0, 1, 2, UNKNOWN_WRITER]),
    ) -> Event {
        let position = Position::new(life, seq);
        let message = Message { position: (kind != 6).then_some(position), time, body, headers };
        let answer = |number, kind| event::Kind::Answer(Answer { shard, number, kind: Some(kind) });
        Event { kind: Some(match kind {
            0 => answer(number, answer::Kind::Sent(position)),
            1 => answer(number, answer::Kind::Done(Empty {})),
            2 => answer(token, answer::Kind::Followed(Box::new(Followed { messages: vec![message], writer_tag, ..Followed::default() }))),
            7 => answer(number, answer::Kind::Appended(Appended { end: Some(position), ..Appended::default() })),
            8 | 9 => answer(token, answer::Kind::Followed(Box::new(Followed {
                messages: vec![message],
                after: Some(Position::new(life, seq.saturating_sub(1))),
                end: Some(Position::new(life, seq.max(number))),
                stands: kind == 8,
                writer_tag,
                ..Followed::default()
            }))),
            3 => event::Kind::Pong(Empty {}),
            _ => event::Kind::Delivery(Delivery { shard, token, message: Some(message), writer_tag }),
        }) }
    }
}

/// Every third write stays plain, as those of a relay do.
fn assert_round_trip<P: Protocol>(writes: &[Vec<impl prost::Message>], slots: usize) {
    let (mut packer, mut unpacker) = (packer::<P>(slots), Unpacker::<P>::new(slots));
    for (index, items) in writes.iter().enumerate() {
        let plain = framed(items);
        let sent = if index % 3 == 2 { plain.clone() } else { packer.pack(&plain) };
        assert_eq!(unpacked(&mut unpacker, &sent), unpacked(&mut Unpacker::<P>::new(0), &plain));
    }
}

fn assert_bounded<P: Protocol>(items: &[impl prost::Message], changes: &[(prop::sample::Index, u8)]) {
    let (mut packed, mut unpacker) = (packer::<P>(4).pack(&framed(items)), Unpacker::<P>::new(4));
    changes.iter().for_each(|(at, byte)| *at.get_mut(&mut packed) = *byte);
    assert!(unpacked(&mut unpacker, &packed).err().is_none_or(|error| error.code() == Code::BadFrame));
    let (slots, largest) = unpacker.memory();
    assert!(slots <= 4 && largest <= SLOT_BYTES);
}

proptest! {
    #[test]
    fn requests_come_back_byte_for_byte(
        writes in prop::collection::vec(prop::collection::vec(request(), 0..40), 1..12),
        slots in 0..40_usize,
    ) {
        assert_round_trip::<Requests>(&writes, slots);
    }

    #[test]
    fn events_come_back_byte_for_byte(
        writes in prop::collection::vec(prop::collection::vec(event(), 0..40), 1..12),
        slots in 0..20_usize,
    ) {
        assert_round_trip::<Events>(&writes, slots);
    }

    #[test]
    fn damaged_frames_never_panic_or_take_more_memory(
        requests in prop::collection::vec(request(), 1..20),
        events in prop::collection::vec(event(), 1..20),
        changes in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 1..30),
    ) {
        assert_bounded::<Requests>(&requests, &changes);
        assert_bounded::<Events>(&events, &changes);
    }

    #[test]
    fn a_guess_that_is_partly_right_is_no_shorter_than_any_other(secret in "[ab]{8}", guess in "[ab]{8}") {
        prop_assume!(secret != guess);
        let after_secret = |text| packed_bytes::<Events>(&[delivery(1, 1, &chunk(&secret)), delivery(1, 2, &chunk(text))]);
        prop_assert_eq!(after_secret(&guess), after_secret("zzzzzzzz"));
    }
}

#[test]
fn even_the_right_guess_saves_nothing_in_another_channel() {
    let [secret, wrong] = ["hunter42", "zzzzzzzz"].map(chunk);
    let sent = |guess| {
        packed_bytes::<Requests>(&[send("m", 1, &chunk("x")), send("a", 2, &secret), send("m", 3, guess)])
    };
    let delivered = |guess| {
        packed_bytes::<Events>(&[delivery(2, 1, &chunk("x")), delivery(1, 1, &secret), delivery(2, 2, guess)])
    };
    assert_eq!((sent(&secret), delivered(&secret)), (sent(&wrong), delivered(&wrong)));
}

#[test]
fn the_right_guess_saves_nothing_for_another_writer_of_the_same_channel() {
    // A delivery, one with headers, a page with one message, and a page with two.
    for form in 0..4 {
        let event = |seq: u64, writer_tag, text| {
            let headers = Vec::from_iter((form == 1).then(Header::default));
            let (position, body) = (Some(Position::new(9, seq)), chunk(text).into());
            let message = Message { position, time: 5, body, headers };
            let kind = if form < 2 {
                event::Kind::Delivery(Delivery { shard: 3, token: 1, message: Some(message), writer_tag })
            } else {
                let (messages, after) = (vec![message; form - 1], Some(Position::new(9, seq - 1)));
                let page = Followed { messages, after, end: position, writer_tag, ..Followed::default() };
                event::Kind::Answer(Answer {
                    shard: 3,
                    number: 7,
                    kind: Some(answer::Kind::Followed(page.into())),
                })
            };
            Event { kind: Some(kind) }
        };
        let saves = |[alice, mallory]: [u32; 2]| {
            let after_secret = |guess| {
                packed_bytes::<Events>(&[
                    event(1, mallory, "x"),
                    event(2, alice, "hunter42"),
                    event(3, mallory, guess),
                ])
            };
            after_secret("hunter42") != after_secret("zzzzzzzz")
        };
        assert_eq!(
            [[1, 2], [0, 2], [1, UNKNOWN_WRITER], [UNKNOWN_WRITER; 2]].map(saves),
            [false; 4],
            "{form}"
        );
        assert!(saves([0, 0]) && (form == 3 || saves([1, 1])), "{form}");
    }
}

#[test]
fn a_client_sends_plain_frames_while_it_is_granted_no_slots() {
    let (mut client, mut node, mut unpacker) =
        (Client::default(), packer::<Events>(4), Unpacker::<Requests>::new(4));
    let is_packed_after = |slots| {
        node.grant(slots);
        client.unpack(node.pack(&framed(&[delivery(1, 1, "")])).split_off(LENGTH_BYTES).into()).unwrap();
        let plain = framed(&[send("chat", 1, &chunk("a"))]);
        let sent = client.pack(plain.clone());
        assert_eq!(unpacked(&mut unpacker, &sent).unwrap(), plain[LENGTH_BYTES..]);
        is_packed(&sent[LENGTH_BYTES..])
    };
    assert_eq!([0, 4, 0, 4].map(is_packed_after), [false, true, false, true]);
}

#[test]
fn a_long_frame_of_operations_that_stand_for_nothing_is_refused_unread() {
    let is_taken = |bytes| Unpacker::<Requests>::new(0).unpack(vec![0; bytes].into()).is_ok();
    assert_eq!([100, 1 << 20].map(is_taken), [true, false]);
}

#[test]
fn the_bytes_are_those_of_the_reference() {
    let mut packer = packer::<Requests>(8);
    packer.grant(8);
    let first = packer.pack(&framed(&[send("chat", 1, r#"{"t":"Hi"}"#)]));
    assert_eq!(
        first,
        b"\0\0\0\x1f\0\x23\x02\x0a\0\x03\x07\x2a\x04chat\x42\x91\x02\x07\0\0\0\x0a{\"t\":\"Hi\"}"
    );
    assert_eq!(
        packer.pack(&framed(&[send("chat", 2, r#"{"t":" you"}"#)])),
        b"\0\0\0\x0a\0\x01\xc1\x02\x06\x11 you"
    );
    let delivered = packed_bytes::<Events>(&[delivery(1, 1, &chunk("Hi")), delivery(1, 2, &chunk(" you"))]);
    assert_eq!(delivered, 10);
}

#[test]
fn the_next_message_of_a_follow_takes_as_little_as_a_delivery() {
    let page = |seq, text| {
        let Some(event::Kind::Delivery(Delivery { message, .. })) = delivery(1, seq, &chunk(text)).kind
        else {
            panic!()
        };
        let (after, end) = (Some(Position::new(9, seq - 1)), Some(Position::new(9, seq)));
        let page =
            Followed { messages: Vec::from_iter(message), after, end, stands: true, ..Followed::default() };
        let answer = Answer { shard: 3, number: 70, kind: Some(answer::Kind::Followed(page.into())) };
        Event { kind: Some(event::Kind::Answer(answer)) }
    };
    assert_eq!(packed_bytes::<Events>(&[page(1, "Hi"), page(2, " you")]), 10);
}

#[test]
fn a_slot_beyond_the_grant_and_a_frame_that_stands_for_too_much_are_refused() {
    let packed = packer::<Requests>(2).pack(&framed(&[send("a", 1, "x"), send("b", 2, "x")]));
    assert_eq!(
        [1, 2].map(|slots| unpacked(&mut Unpacker::<Requests>::new(slots), &packed).is_ok()),
        [false, true]
    );

    let repeated = |times| {
        let mut frame =
            packer::<Requests>(1).pack(&framed(&[send(&"a".repeat(255), 1, "")])).split_off(LENGTH_BYTES);
        frame.extend([KNOWN_KEY as u8, 0].repeat(times));
        let mut plain = Vec::new();
        let outcome = Unpacker::<Requests>::new(1).unpack_into(&frame, &mut plain);
        assert!(plain.len() < Requests::MAX_UNPACKED_BYTES + 2 * SLOT_BYTES);
        outcome.is_ok()
    };
    assert_eq!([100, 1_000_000].map(repeated), [true, false]);
}

#[test]
fn more_channels_than_slots_do_not_displace_each_other_and_idle_ones_make_room() {
    let (mut packer, mut unpacker) = (packer::<Events>(10), Unpacker::<Events>::new(10));
    let mut round = |tokens: std::ops::Range<u64>| {
        let plain = framed(&Vec::from_iter(tokens.map(|token| delivery(token, 1, &chunk("a")))));
        let packed = packer.pack(&plain);
        assert_eq!(unpacked(&mut unpacker, &packed).unwrap(), plain[LENGTH_BYTES..]);
        100 * packed.len() / plain.len()
    };
    let crowded = (0..50).map(|_| round(1..21)).last();
    let replaced = (0..50).map(|_| round(31..41)).last();
    assert!(crowded < Some(60) && replaced < Some(12), "{crowded:?} and {replaced:?} in a hundred");
}
