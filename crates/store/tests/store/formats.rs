//! The bytes of disk format 8. If one of these tests fails, the format has changed: see `docs/internals/versions.md`.

use std::fs;

use runnel_model::append::Append;
use runnel_model::channel::{Eras, Extent, Key, Record};
use runnel_model::codec::Reader;
use runnel_model::cold::{ColdExtent, PackId};
use runnel_model::command::{Action, Change, Command, Membership, Origin};
use runnel_model::fingerprint::Fingerprint;
use runnel_model::ids::{GroupId, ReplicaId, SessionId, SpaceId, SubjectId, TopicId};
use runnel_model::message::{Address, Location, Stored};
use runnel_model::stats::Full;
use runnel_model::storage::{EntryHeader, Log, Mark};
use runnel_proto::wire::LeaseCondition;
use runnel_proto::{Position, Token, wire};
use runnel_store::{Folder, Identity};

use crate::rig::TINY;

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

#[test]
fn the_identity_file() {
    let directory = tempfile::tempdir().unwrap();
    let cluster = Some(wire::Cluster { id: 9, version: 1, ..wire::Cluster::default() });
    let identity = Identity { disk: 7, address: "a:1".into(), cluster, ..Identity::default() };
    Folder::lock(directory.path()).unwrap().save_identity(&identity).unwrap();
    assert_eq!(
        hex(&fs::read(directory.path().join("identity")).unwrap()),
        "a306195d080000000907000000000000001203613a311a0b0909000000000000001001"
    );
}

#[test]
fn a_batch_of_the_log() {
    let directory = tempfile::tempdir().unwrap();
    let mut opened = Folder::lock(directory.path()).unwrap().open(TINY).unwrap();
    let header = EntryHeader { space: SpaceId(1), index: 300, term: 2, commit: 299, membership: false };
    opened.buffer.append_note(b"note");
    opened.buffer.append_entry(header, b"entry");
    let promotion = Membership::Promote(ReplicaId(5)).encode();
    opened.buffer.append_entry(EntryHeader { index: 301, membership: true, ..header }, &promotion);
    opened.writer.write(opened.buffer.seal(Mark { run: 3, writes: 4 }).unwrap()).unwrap();

    let segment = fs::read(directory.path().join("log/0000000001.log")).unwrap();
    assert_eq!(
        hex(&segment[..48]),
        "0000000001000000010000000000000003000000000000000400000000000000250000008da874ed7cb49b1239e79055"
    );
    assert_eq!(
        hex(&segment[48..512]).trim_end_matches("00"),
        "00046e6f74650101ac0202ab0205656e747279608a25960201ad0202ab020202050483abe7"
    );
}

#[test]
fn the_entries_of_an_exchange() {
    let exchange =
        Membership::Exchange { coming: vec![ReplicaId(5), ReplicaId(300)], going: vec![ReplicaId(7)] };
    for (change, bytes) in
        [(exchange, "060205ac020107"), (Membership::Complete, "07"), (Membership::Revert, "08")]
    {
        assert_eq!(hex(&change.encode()), bytes);
        assert_eq!(Membership::decode(&change.encode()).unwrap(), change);
    }
}

#[test]
fn an_extent_in_the_bucket() {
    let pack = PackId { shard: runnel_proto::ShardId(4), term: 5, number: 6, checksum: 0 }.of(b"pack");
    assert_eq!((pack.to_string(), format!("a/{pack}").parse()), ("4-5-6-2547932707.cold".into(), Ok(pack)));
    let extent = ColdExtent {
        first: 1,
        count: 1,
        latest: 2,
        stored_bytes: 3,
        pack,
        offset: 7,
        length: 8,
        key: [9; 16],
        erased: None,
    };
    let (mut encoded, mut commands, mut stored) = (Vec::new(), Vec::new(), Vec::new());
    extent.encode(&mut encoded);
    let expected = "01010203040506235ede97070809090909090909090909090909090909";
    Command::Archive(Key { topic: TopicId(1), name: b"chat" }, 2, &encoded).encode(&mut commands);
    Command::Packed { number: 6, cold_after: 100 }.encode(&mut commands);
    assert_eq!(hex(&commands), format!("46010463686174021d{expected}470664"));
    commands.clear();
    Command::Resealed(5).encode(&mut commands);
    Command::Discount(Key { topic: TopicId(1), name: b"chat" }, Position::new(2, 3), 4).encode(&mut commands);
    assert_eq!(hex(&commands), "480549010463686174020304");
    commands.clear();
    ColdExtent { erased: Some(0), ..extent }.encode(&mut commands);
    assert_eq!(hex(&commands), format!("0000{expected}"));

    let mut record = Record::default();
    record.send(&wire::Topic::default(), (2, 2), Location::default(), &mut 0).unwrap();
    assert!(record.archive(1, extent));
    record.encode(&mut stored);
    assert!(hex(&stored).ends_with(&format!("411d{expected}0000000000")), "{}", hex(&stored));
}

#[test]
fn the_commands_of_an_entry() {
    let headers = vec![wire::Header { name: "h".into(), value: "v".into() }];
    let mut message = Vec::new();
    Stored::encode(&mut message, TopicId(1), b"chat", 1_000, &wire::Send { body: "hi".into(), headers });
    let origin = Origin {
        session: SessionId(2),
        number: 3,
        awaited: 1,
        fingerprint: Fingerprint([0xf1, 0xf2, 0xf3, 0xf4]),
        previous: 0,
    };
    let key = Key { topic: TopicId(1), name: b"chat" };
    let change = |change| Command::Call(origin, Action::Change(key, GroupId(2), Token(4), change));
    let commands = [
        Command::Open([7; 16], SubjectId(9)),
        Command::Call(origin, Action::Release),
        Command::Forget(SessionId(2)),
        Command::Topics(b"t"),
        Command::Call(origin, Action::Admin(b"a")),
        Command::Call(origin, Action::Send(&message)),
        Command::Call(Origin { previous: 2, ..origin }, Action::Send(&message)),
        change(Change::Commit(Position::new(5, 6))),
        change(Change::Attach),
        change(Change::Detach { untaken: false }),
        change(Change::Detach { untaken: true }),
        change(Change::SuspendUntil(5)),
        change(Change::SuspendFor(5)),
        change(Change::Resume),
        change(Change::Fail { reason: "", round: None, cause: runnel_model::channel::FailCause::Message }),
        change(Change::Delete { force: true, expected_last: None }),
        change(Change::Borrow { turn: 5 }),
        change(Change::CommitAndSuspend { position: Position::new(5, 6), end: 7, is_time: true }),
        change(Change::Lease { span: 5, condition: LeaseCondition::default() }),
        change(Change::Lease {
            span: 5,
            condition: LeaseCondition {
                committed: Some(Position::new(6, 7)),
                spares_loan: true,
                ..LeaseCondition::default()
            },
        }),
        Command::Recall(key, GroupId(2), Token(4)),
        Command::Touch(key),
        Command::Renew(key, GroupId(2), Token(4), 5),
        Command::Swept(TopicId(1), 2),
        Command::ForgetEras(TopicId(1), 2),
        Command::Restamp(key, Position::new(3, 4), 5, Extent { messages: 2, bytes: 6 }),
        Command::Restamped(TopicId(1), 2),
        Command::Full(TopicId(1), Full { of_channels: 5, of_bytes: 0, of_loan_headroom: 0 }),
        change(Change::Fail { reason: "r", round: None, cause: runnel_model::channel::FailCause::Message }),
        change(Change::Skip(Position::new(5, 6))),
        Command::DeathInFormat7(
            key,
            GroupId(2),
            Token(4),
            runnel_model::channel::format7::Death {
                evidence: runnel_model::channel::format7::Evidence::Certain,
                overrun: None,
            },
        ),
        Command::Acquit(key, GroupId(2), Position::new(3, 4), Token(5)),
        Command::Doubt(5),
    ];
    let encoded = commands.map(|command| {
        let mut bytes = Vec::new();
        command.encode(&mut bytes);
        hex(&bytes)
    });
    let expected = [
        "010707070707070707070707070707070709",
        "28020301f1f2f3f4",
        "0202",
        "030174",
        "06020301f1f2f3f40161",
        "04020301f1f2f3f413cb12d3ba010463686174e80701016801766869",
        "60020301f1f2f3f413cb12d3ba010463686174e80701016801766869",
        "05020301f1f2f3f40104636861740204010506",
        "05020301f1f2f3f40104636861740204020000",
        "05020301f1f2f3f40104636861740204030000",
        "05020301f1f2f3f40104636861740204030100",
        "05020301f1f2f3f40104636861740204040500",
        "05020301f1f2f3f40104636861740204050500",
        "05020301f1f2f3f40104636861740204060000",
        "05020301f1f2f3f40104636861740204070000",
        "05020301f1f2f3f40104636861740204080100",
        "05020301f1f2f3f40104636861740204090500",
        "05020301f1f2f3f401046368617402040b050607",
        "05020301f1f2f3f401046368617402040c0500",
        "05020301f1f2f3f401046368617402040c05050607",
        "0a0104636861740204",
        "0e010463686174",
        "0f010463686174020405",
        "0b0102",
        "4d0102",
        "4e0104636861740304050206",
        "4f0102",
        "0c01050000",
        "05020301f1f2f3f401046368617402040701000172",
        "05020301f1f2f3f40104636861740204b4010506",
        "b4010104636861740204",
        "b50101046368617402030405",
        "1905",
    ];
    assert_eq!(encoded, expected);

    // Format 5 named every previous call by its number, as this one does for one that lies far back.
    let in_full = [&b"\x32\x02\x04\x02\x03\x01\xf1\xf2\xf3\xf4\x13"[..], &message].concat();
    let follower = Origin { previous: 2, ..origin };
    assert_eq!(Command::decode(&mut Reader(&in_full)), Ok(Command::Call(follower, Action::Send(&message))));
    assert_eq!(Command::decode_send(&mut Reader(&in_full)), Some((follower, &message[..])));
}

#[test]
fn a_record_whose_writer_may_be_silent_only_for_a_while() {
    let terms = runnel_model::channel::Terms {
        form: wire::Form { abandon_after: 300, ..Default::default() },
        ..runnel_model::channel::Terms::default()
    };
    let (mut record, mut bytes) = (Record::default(), Vec::new());
    record.accept(&terms, &wire::Topic::default(), (1_000, 1_000), &mut 3).unwrap();
    record.active_at += 5;
    record.encode(&mut bytes);
    assert_eq!(hex(&bytes), "000400ed070080010008ac020000000005");
}

#[test]
fn an_append_and_the_record_that_it_makes() {
    let expiry = Some(wire::form::Expiry::Ttl(300));
    let call = wire::Append {
        expected_generation: None,
        mode: wire::append::Mode::New.into(),
        messages: vec![wire::Send { body: "hi".into(), headers: Vec::new() }],
        form: Some(wire::Form { content_type: "a/b".into(), closed: true, expiry, ..Default::default() }),
        order: "09".into(),
        producer: Some(wire::Producer { id: "p".into(), epoch: 5, seq: 0 }),
        expected_last: None,
        ..wire::Append::default()
    };
    let (mut append, mut command) = (Vec::new(), Vec::new());
    Append::encode(&mut append, Key { topic: TopicId(1), name: b"chat" }, GroupId(1), 1_000, &call);
    let origin = Origin {
        session: SessionId(2),
        number: 3,
        awaited: 1,
        fingerprint: Fingerprint([0xf1, 0xf2, 0xf3, 0xf4]),
        previous: 0,
    };
    Command::Call(origin, Action::Append(&append)).encode(&mut command);
    assert_eq!(
        hex(&command),
        "10020301f1f2f3f4360104636861740203ac0203612f620230398102879b441d19e520bedecc62a6b021b95d0500010f4b4c4964010463686174e807006869"
    );
    // Format 7 had only the first byte of flags.
    let earlier = [&append[..17], &[0x01], &append[19..]].concat();
    assert_eq!(
        hex(&earlier),
        "0104636861740203ac0203612f6202303901879b441d19e520bedecc62a6b021b95d0500010f4b4c4964010463686174e807006869"
    );
    let [terms, earlier] = [&append, &earlier].map(|bytes| Append::decode(bytes).unwrap().terms);
    assert!(!terms.is_of_format_7);
    assert_eq!(earlier, runnel_model::channel::Terms { is_of_format_7: true, ..terms });
    let conditional = wire::Append { expected_last: Some(Position::new(7, 300)), ..wire::Append::default() };
    let mut bytes = Vec::new();
    Append::encode(&mut bytes, Key { topic: TopicId(1), name: b"chat" }, GroupId(1), 1_000, &conditional);
    assert_eq!(hex(&bytes), "010463686174000000000207ac0200");
    let conditional =
        wire::Append { expected_unread: Some(Position::new(7, 300)), ..wire::Append::default() };
    bytes.clear();
    Append::encode(&mut bytes, Key { topic: TopicId(1), name: b"chat" }, GroupId(1), 1_000, &conditional);
    assert_eq!(hex(&bytes), "01046368617400000000040107ac0200");

    let (topic, location) = (wire::Topic::default(), Location { address: Address(7), length: 9 });
    let (mut plain, mut formed) = (Record::default(), Record::default());
    plain.send(&topic, (1_000, 1_000), location, &mut 3).unwrap();
    formed.accept(&Append::decode(&append).unwrap().terms, &topic, (1_000, 1_000), &mut 3).unwrap();
    formed.push(topic.history, 1_000, location);
    let encoded = [plain, formed].map(|record| {
        let mut bytes = Vec::new();
        record.encode(&mut bytes);
        hex(&bytes)
    });
    assert_eq!(
        encoded,
        [
            "000401e807010001000009000709",
            "000401e807010081010000090003ac0203612f6202303901879b441d19e520bedecc62a6b021b95d05000000000000000000000000000000e803000000000000000709"
        ]
    );
}

#[test]
fn a_lease_in_a_record() {
    let groups = vec![wire::Group { id: 2, name: "g".into() }];
    let eras = Eras::new(wire::Topic { groups, ..wire::Topic::default() }, 0);
    let (mut record, mut bytes) = (Record::default(), Vec::new());
    record.settle(&eras, 0, |_| true);
    record.lease(GroupId(2), Token(4), 8, 5).unwrap();
    record.encode(&mut bytes);
    assert_eq!(hex(&bytes), "000000000000010200040008f70700");
    record.settle(&eras, 1_015, |_| true);
    assert!(record.is_vacant());
}

#[test]
fn the_times_at_which_a_cursor_was_served() {
    let before = [0x00, 0x04, 0x01, 0xe8, 0x07, 0x01, 0x00, 0x01, 0x00, 0x00, 0x09, 0x01];
    let cursor = [0x02, 0x01, 0x04, 0x03, 0x0a, 0x05, 0x0b, 0xac, 0x02, 0x00];
    let stored = [&before[..], &cursor, &[0x07, 0x09]].concat();
    let (record, mut bytes) = (Record::decode(&stored).unwrap(), Vec::new());
    let cursor = record.cursor(GroupId(2)).unwrap();
    assert_eq!((cursor.served_at, cursor.served_before_loan), (995, 700));
    record.encode(&mut bytes);
    assert_eq!(bytes, stored);
}

#[test]
fn the_fingerprint_of_a_call() {
    let headers = vec![wire::Header { name: "h".into(), value: "v".into() }];
    let kinds = [
        wire::call::Kind::Send(wire::Send { body: "hi".into(), headers }),
        wire::call::Kind::Commit(Position::new(5, 6)),
    ];
    let call = |kind| wire::Call {
        channel: "chat".into(),
        token: 4,
        salt: 7,
        kind: Some(kind),
        ..wire::Call::default()
    };
    assert_eq!(kinds.map(|kind| hex(&Fingerprint::of(&call(kind)).0)), ["dabf7e06", "2d20400d"]);
}

#[test]
fn an_unpaid_call_and_an_expected_life() {
    let mut bytes = Vec::new();
    Command::Unpaid(runnel_proto::Code::BadRequest).encode(&mut bytes);
    assert_eq!(hex(&bytes), "3f01");

    let (key, mut bytes) = (Key { topic: TopicId(1), name: b"c" }, Vec::new());
    Append::encode(&mut bytes, key, GroupId(0), 0, &wire::Append { expected_life: 9, ..Default::default() });
    assert!(hex(&bytes).ends_with("400900"), "{}", hex(&bytes));
}
