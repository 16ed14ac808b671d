//! Every request and call, with every kind of wrong access token.
//!
//! The requests are found by trying each field number on the generated code, and their rules are matches without
//! a catch-all. So a new one does not compile until it has a rule here, and is then tested.

use std::time::{Duration, SystemTime};

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD as BASE64;
use jsonwebtoken::{Algorithm, EncodingKey, Header};
use prost::Message;
use runnel_auth::{Action, Grant, Names, Signer};
use runnel_client::{Channel, Code, NodeId, ShardId, TopicChange};
use runnel_proto::wire::{self, Admin, Call, Empty, Hello, Request, admin, answer, call, event, request};

use crate::harness::guarded::{Guarded, SHARD, hello_with, on_prefix, sign, talk};
use crate::harness::program::{run, runnel};
use crate::harness::wire::{Session, send};
use crate::harness::*;

const TOPIC: &str = "chat";
const PREFIX: &str = "alice/";
const CHANNEL: &str = "alice/1";

/// Each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
enum Reach {
    Channel,
    Prefix,
    Topic,
    Cluster,
}

/// What is needed beyond a valid token.
type Rule = Option<(Action, Reach)>;

/// One of each kind in a `oneof`, with nothing in it.
fn every<M: Message + Default, K>(kind: impl Fn(M) -> Option<K>) -> Vec<K> {
    let with_field = |number: u64, wire_type: u64| {
        let mut bytes = vec![];
        prost::encoding::encode_varint(number << 3 | wire_type, &mut bytes);
        bytes.push(0);
        M::decode(&bytes[..]).ok().and_then(&kind)
    };
    (1..1_000).filter_map(|number| with_field(number, 2).or_else(|| with_field(number, 0))).collect()
}

fn rule_of_request(kind: &request::Kind) -> Rule {
    use request::Kind::*;
    match kind {
        Status(_) | Vouch(_) | Salvage(_) | BackupStep(_) | BackupQuery(_) => {
            Some((Action::Admin, Reach::Cluster))
        }
        Call(_) | Credit(_) | Deferred(_) | Open(_) | Hello(_) | Ping(_) | Cluster(_) | Pass(_)
        | HungUp(_) | Unreachable(_) | Renew(_) => None,
    }
}

/// Aims a call at the test's channel, prefix or topic.
fn rule_of_call(kind: &mut call::Kind, is_holders: bool) -> Rule {
    use admin::Kind::*;
    use call::Kind::*;
    Some(match kind {
        Send(_) | Append(_) => (Action::Send, Reach::Channel),
        Read(_) | Inspect(_) => (Action::Read, Reach::Channel),
        Follow(_) => (if is_holders { Action::Consume } else { Action::Read }, Reach::Channel),
        Attach(_) | Reattach(_) | Commit(_) | Detach(_) | Fail(_) | Extend(_) | Lease(_) => {
            (Action::Consume, Reach::Channel)
        }
        Suspend(suspend) => {
            suspend.end = Some(wire::suspend::End::Duration(60_000));
            (if is_holders { Action::Consume } else { Action::Admin }, Reach::Channel)
        }
        Resume(_) => (if is_holders { Action::Consume } else { Action::Admin }, Reach::Channel),
        Skip(_) => (Action::Admin, Reach::Channel),
        Delete(delete) => {
            delete.force = true;
            (Action::Admin, Reach::Channel)
        }
        List(wire::List { prefix, .. }) => {
            *prefix = PREFIX.into();
            (Action::Read, Reach::Prefix)
        }
        Join(wire::Join { prefix, .. }) => {
            *prefix = PREFIX.into();
            (Action::Consume, Reach::Prefix)
        }
        Describe(_) | Release(_) => return None,
        Admin(admin) => match admin.kind.as_mut().unwrap() {
            CreateTopic(wire::TopicChange { name, .. })
            | SetTopic(wire::TopicChange { name, .. })
            | DeleteTopic(name) => {
                *name = TOPIC.into();
                (Action::Admin, Reach::Topic)
            }
            BackedUpAt(_) | SplitShard(_) | AutoSplit(_) | Bucket(_) | ColdAfter(_) | Finalize(_) => {
                (Action::Admin, Reach::Cluster)
            }
            DrainNode(_) | UndrainNode(_) | DrainZone(_) | UndrainZone(_) | RemoveNode(_) | HealAfter(_)
            | EraseWithin(_) | Erase(_) => (Action::Admin, Reach::Cluster),
        },
    })
}

/// The changes of the cluster come last, since one deletes the topic.
fn calls() -> Vec<call::Kind> {
    let others =
        every(|call: Call| call.kind).into_iter().filter(|kind| !matches!(kind, call::Kind::Admin(_)));
    let changes = every(|admin: Admin| admin.kind).into_iter();
    others.chain(changes.map(|kind| call::Kind::Admin(Admin { kind: Some(kind) }))).collect()
}

/// Every action on everything that fits, and on what just misses.
fn grants() -> Vec<(Grant, Option<Reach>)> {
    let of = |action| {
        let only = |name: &str| Grant {
            action,
            topic: TOPIC.into(),
            names: Names::Channel(name.into()),
            group: None,
        };
        [
            (only(CHANNEL), Some(Reach::Channel)),
            (on_prefix(action, TOPIC, CHANNEL), Some(Reach::Channel)),
            (on_prefix(action, TOPIC, PREFIX), Some(Reach::Prefix)),
            (on_prefix(action, "*", PREFIX), Some(Reach::Prefix)),
            (on_prefix(action, TOPIC, ""), Some(Reach::Topic)),
            (on_prefix(action, "*", ""), Some(Reach::Cluster)),
            (only(PREFIX), None),
            (only("alice/12"), None),
            (on_prefix(action, TOPIC, "bob/"), None),
            (on_prefix(action, TOPIC, "alice/12"), None),
            (on_prefix(action, "cha", ""), None),
            (on_prefix(action, "default", ""), None),
        ]
    };
    let in_group = |group: &'static str| {
        of(Action::Consume).map(|(grant, reach)| (Grant { group: Some(group.into()), ..grant }, reach))
    };
    let in_every_group =
        [Action::Send, Action::Read, Action::Consume, Action::Admin].into_iter().flat_map(of);
    in_every_group.chain(["default", "audit"].into_iter().flat_map(in_group)).collect()
}

fn is_enough((grant, reach): &(Grant, Option<Reach>), rule: Rule) -> bool {
    rule.is_none_or(|(action, needed)| {
        let has_action = match (grant.action, action) {
            // The calls name no group, so they are for the group `default`.
            (Action::Consume, Action::Consume) => grant.group.as_deref() != Some("audit"),
            (Action::Consume, Action::Read) | (Action::Admin, _) => true,
            (granted, needed) => granted == needed,
        };
        has_action && *reach >= Some(needed)
    })
}

/// Each would grant everything, if it were any good.
fn bad_tokens(guarded: &Guarded) -> Vec<(String, Code)> {
    let (all, now) = ([on_prefix(Action::Admin, "*", "")], SystemTime::now());
    let (good, weak) = (guarded.token("eve", &all), guarded.token("eve", &talk("eve/")));
    let part = |token: &str, at| token.split('.').nth(at).unwrap().to_owned();
    let (header, claims) = (part(&good, 0), part(&good, 1));
    let foreign = sign(&Signer::generate(), "eve", guarded::LONG, &all);
    let none = BASE64.encode(format!(r#"{{"alg":"none","kid":"{}"}}"#, guarded.signer.id()));
    let keys: serde_json::Value =
        serde_json::from_slice(&std::fs::read(guarded.keys_file()).unwrap()).unwrap();
    let public = BASE64.decode(keys["keys"][0]["x"].as_str().unwrap()).unwrap();
    let by_hmac = jsonwebtoken::encode(
        &Header { kid: Some(guarded.signer.id().into()), ..Header::new(Algorithm::HS256) },
        &serde_json::from_slice::<serde_json::Value>(&BASE64.decode(&claims).unwrap()).unwrap(),
        &EncodingKey::from_secret(&public).unwrap(),
    );
    let forged = [
        String::new(),
        "nonsense".into(),
        format!("{header}.{claims}.{}", part(&foreign, 2)),
        format!("{header}.{claims}.{}", part(&weak, 2)),
        format!("{header}.{claims}."),
        format!("{none}.{claims}."),
        by_hmac.unwrap(),
        foreign,
    ];
    let expired = guarded.signer.sign("eve", now - Duration::from_secs(2), &all).unwrap();
    forged
        .map(|token| (token, Code::Unauthenticated))
        .into_iter()
        .chain([(expired, Code::TokenExpired)])
        .collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn without_a_good_token_nothing_is_heard_but_the_refusal() {
    let guarded = Guarded::start(1, &[]);
    let calls = calls().into_iter().map(|kind| {
        request::Kind::Call(Call {
            shard: 1,
            number: 1,
            channel: "a".into(),
            kind: Some(kind),
            ..Call::default()
        })
    });
    let requests: Vec<_> = every(|request: Request| request.kind).into_iter().chain(calls).collect();
    assert!(requests.len() >= 33);
    let greetings = bad_tokens(&guarded).into_iter().map(|(token, code)| (Some(hello_with(&token)), code));
    for (hello, code) in greetings.chain([(None, Code::Unauthenticated)]) {
        for request in &requests {
            let mut socket = guarded.socket();
            if let Some(hello) = &hello {
                socket.request(request::Kind::Hello(hello.clone()));
                socket.request(request::Kind::Open(wire::Open {
                    shard: 1,
                    term: 0,
                    attempt: 1,
                    holds: 0,
                    ..Default::default()
                }));
            }
            socket.request(request.clone());
            let events = socket.drain_to_end();
            let is_refusal = matches!(&events[..], [event::Kind::Fatal(error)] if error.code() == code);
            assert!(is_refusal, "{request:?} after {hello:?} got {events:?}");
        }
    }
    assert!(!exists(&guarded.cluster.client().await, "a").await);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_library_is_refused_a_bad_token_without_waiting_for_its_deadline() {
    let guarded = Guarded::start(3, &[]);
    for (token, code) in bad_tokens(&guarded) {
        let builder = guarded.stranger().deadline(guarded::LONG).token(&token);
        let client = builder.clone().build().unwrap();
        for _ in 0..2 {
            assert_refused(in_time("the refusal", client.send("a", "")).await, code);
        }
        assert_refused(builder.node_status(&guarded.cluster.address(NodeId(1)).to_string()).await, code);
    }
    let broken = guarded.stranger().deadline(guarded::LONG).token_provider(async || Err("out of ink"));
    let error = in_time("the refusal", broken.connect()).await.unwrap_err();
    assert!(error.code() == Code::Unauthenticated && error.message.contains("out of ink"), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn each_request_needs_what_its_rule_says() {
    let guarded = Guarded::start(1, &[]);
    for request in every(|request: Request| request.kind) {
        for grant in grants() {
            let mut socket =
                guarded.greet(&hello_with(&guarded.token("alice", std::slice::from_ref(&grant.0))));
            socket.request(request.clone());
            socket.request(request::Kind::Ping(Empty {}));
            let is_forbidden = socket.expect(|event| match event {
                event::Kind::Fatal(error) => Some(error.code() == Code::Forbidden),
                event::Kind::Pong(_) | event::Kind::Status(_) => Some(false),
                _ => None,
            });
            assert_eq!(
                is_forbidden,
                !is_enough(&grant, rule_of_request(&request)),
                "{request:?} with {grant:?}"
            );
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_call_needs_what_its_rule_says_and_a_forbidden_one_has_no_effect() {
    let guarded = Guarded::start(1, &[]);
    let owner = guarded.cluster.client().await;
    owner.create_topic(topic(TOPIC)).await.unwrap();
    owner.send((TOPIC, CHANNEL), "private").await.unwrap();
    let _hold = owner.attach((TOPIC, CHANNEL)).await.unwrap();
    let look =
        async || (owner.inspect((TOPIC, CHANNEL)).await.unwrap(), owner.describe().await.unwrap().version);
    let before = look().await;
    let open = |grant: (Grant, _)| {
        let hello = hello_with(&guarded.token("alice", std::slice::from_ref(&grant.0)));
        (grant, [ShardId::CONTROL, SHARD].map(|shard| guarded.session(&hello, shard, TOPIC)))
    };
    let mut bearers: Vec<_> = grants().into_iter().map(open).collect();
    for are_allowed in [false, true] {
        // The owner's hold has the shard's first token.
        for (mut kind, token) in calls().into_iter().flat_map(|kind| [(kind.clone(), 0), (kind, 1)]) {
            let rule = rule_of_call(&mut kind, token != 0);
            let shard = usize::from(!matches!(kind, call::Kind::Admin(_) | call::Kind::Describe(_)));
            for (grant, sessions) in bearers.iter_mut().filter(|(it, _)| is_enough(it, rule) == are_allowed) {
                let outcome = sessions[shard].call(CHANNEL, token, kind.clone());
                assert_eq!(
                    outcome != Err(Code::Forbidden),
                    are_allowed,
                    "{kind:?} with {grant:?}: {outcome:?}"
                );
            }
        }
        if !are_allowed {
            assert_eq!(look().await, before);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_token_from_the_command_line_consumes_only_for_its_group() {
    let guarded = Guarded::start(1, &[]);
    let owner = guarded.cluster.client().await;
    let add_groups = vec!["default".into(), "audit".into()];
    owner.create_topic(TopicChange { add_groups, ..topic(TOPIC) }).await.unwrap();
    let sent = owner.send((TOPIC, CHANNEL), "hello").await.unwrap();
    let create = async |flags: &str| {
        let mut command = runnel(&format!("token create alice --topic {TOPIC} {flags}"));
        run(command.current_dir(guarded.folder.path())).await
    };
    for flags in ["--read --group audit", "--admin --consume --group audit", "--consume --group ''"] {
        assert_ne!(create(flags).await.status, Some(0), "{flags}");
    }
    let reader = guarded.client(create("--read").await.ok().trim()).await;
    let auditor = guarded.client(create("--consume --group audit").await.ok().trim()).await;
    let in_group = |group: &'static str| Channel::new(CHANNEL).in_topic(TOPIC).for_group(group);

    for (client, group) in [(&reader, "default"), (&reader, "audit"), (&auditor, "default")] {
        assert_eq!(followed(&client.follow((TOPIC, CHANNEL), waiting()).await.unwrap()), [sent]);
        assert_refused(client.attach(in_group(group)).await, Code::Forbidden);
    }
    let mut hold = auditor.attach(in_group("audit")).await.unwrap();
    take(&mut hold, &[sent]).await;
    hold.commit(sent).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn lists_and_offers_stay_within_the_prefix() {
    let guarded = Guarded::start(1, &[]);
    let owner = guarded.cluster.client().await;
    for name in ["a", "alice", CHANNEL, "alice0", "bob/1"] {
        owner.send(name, "").await.unwrap();
    }
    let mut alice = guarded.session(&hello_with(&guarded.token("alice", &talk(PREFIX))), SHARD, "");
    for unread in [false, true] {
        let list = wire::List { prefix: PREFIX.into(), after: "0".into(), limit: 0, unread };
        let Ok(answer::Kind::Listing(listing)) = alice.call("", 0, call::Kind::List(list)) else { panic!() };
        assert!(listing.channels.iter().map(|channel| &channel.name).eq([CHANNEL]), "{listing:?}");
    }
    alice
        .call(
            "",
            0,
            call::Kind::Join(wire::Join {
                member: 1,
                prefix: PREFIX.into(),
                room: 8,
                ..wire::Join::default()
            }),
        )
        .unwrap();
    let offered =
        |event: &_| if let event::Kind::Offer(offer) = event { Some(offer.channel.clone()) } else { None };
    assert_eq!(alice.socket.expect(offered), CHANNEL);
    assert!(alice.socket.drain().iter().filter_map(offered).all(|name| name == CHANNEL));
    let borrow = wire::Attach { window: 0, loan: Some(wire::Loan { member: 1, ..Default::default() }) };
    assert_eq!(alice.call("bob/1", 0, call::Kind::Attach(borrow)), Err(Code::Forbidden));
}

#[tokio::test(flavor = "multi_thread")]
async fn another_subject_gains_nothing_by_a_clients_id() {
    let guarded = Guarded::start(1, &[]);
    let hello = hello_with(&guarded.token("alice", &talk("")));
    let mut alice = guarded.session(&hello, SHARD, "");
    let token = alice.attach("a", 0);

    let stolen = Hello { access_token: guarded.token("eve", &talk("")), ..hello };
    let mut eve = guarded.session(&stolen, SHARD, "");
    // As alice's first call again, this would be answered with her hold.
    assert!(matches!(eve.call("a", 0, send("new")), Ok(answer::Kind::Sent(_))));
    for kind in [call::Kind::Reattach(Default::default()), call::Kind::Detach(Empty {})] {
        assert_eq!(eve.call("a", token, kind), Err(Code::HoldLost));
    }
    assert_eq!(alice.delivery(token).body, "new");
}

#[tokio::test(flavor = "multi_thread")]
async fn only_an_administrator_marks_a_topic_as_one_of_turns() {
    let guarded = Guarded::start(1, &[]);
    let forever = TopicChange { history: Some(runnel_client::NEVER), ..topic("default") };
    guarded.cluster.client().await.set_topic(forever).await.unwrap();
    let mark = TopicChange { holds_turns: Some(true), ..topic("default") };
    let worker = guarded.client(&guarded.token("agent", &talk(""))).await;
    assert_refused(worker.set_topic(mark.clone()).await, Code::Forbidden);
    let operator = guarded.client(&guarded.token("ops", &[on_prefix(Action::Admin, "default", "")])).await;
    operator.set_topic(mark).await.unwrap();
    let unmark = TopicChange { holds_turns: Some(false), ..topic("default") };
    for change in [unmark, TopicChange { idle: Some(1_000), ..topic("default") }] {
        assert_refused(worker.set_topic(change).await, Code::Forbidden);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_append_s_effects_need_rights_of_their_own() {
    use runnel_proto::wire::effects::Group;

    use crate::effects::{waking, with};
    let guarded = Guarded::start(1, &[]);
    let sender = guarded.client(&guarded.token("alice", &[on_prefix(Action::Send, "default", "")])).await;
    assert_refused(sender.append("a", waking(1, 0, false)).await, Code::Forbidden);
    let turns =
        TopicChange { history: Some(runnel_client::NEVER), holds_turns: Some(true), ..topic("default") };
    guarded.cluster.client().await.set_topic(turns).await.unwrap();
    let end = sender.append("a", waking(1, 0, false)).await.unwrap().end;
    assert_refused(sender.append("a", with(Some(Group::Commit(Empty {})), None)).await, Code::Forbidden);
    assert_refused(sender.append("a/.conversations", with(None, end)).await, Code::Forbidden);

    let worker = guarded.client(&guarded.token("agent", &talk(""))).await;
    assert_refused(worker.append("a", with(None, end)).await, Code::Forbidden);
    worker.append("a/.conversations", with(None, end)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn with_fewer_rights_deliveries_stop_and_a_retry_still_learns_its_outcome() {
    let guarded = Guarded::start(1, &[]);
    let (owner, hello) = (guarded.cluster.client().await, hello_with(&guarded.token("alice", &talk(""))));
    let mut wide = guarded.session(&hello, SHARD, "");
    let (sent, token) = (wide.call("a", 0, send("once")).unwrap(), wide.attach("a", 0));
    wide.delivery(token);
    let hello = Hello { access_token: guarded.token("alice", &talk("b")), ..hello };
    wide.socket.request(request::Kind::Renew(hello.access_token.clone()));
    wide.socket.expect_fatal(Code::Unavailable);

    let mut narrow: Session = guarded.session(&hello, SHARD, "");
    assert_eq!(narrow.call("a", 0, send("once")), Ok(sent));
    assert_eq!(narrow.attach("a", 0), token);
    narrow.socket.expect(|event| if let event::Kind::Interrupt(it) = event { it.lost.clone() } else { None });
    assert_eq!(narrow.call("a", token, call::Kind::Reattach(Default::default())), Err(Code::Forbidden));
    assert_eq!(narrow.call("a", 0, send("twice")), Err(Code::Forbidden));
    assert_eq!(owner.send("a", "later").await.unwrap().seq, 2);
    narrow.credit("a", token, 1_000);
    narrow.assert_nothing_delivered();
    // It may still let go, once.
    assert!(narrow.call("a", token, call::Kind::Detach(Empty {})).is_ok());
    assert_eq!(narrow.call("a", token, call::Kind::Detach(Empty {})), Err(Code::Forbidden));
}

/// What happens between a call that holds a channel and its retry.
#[derive(Clone, Copy, PartialEq)]
enum Meanwhile {
    RightIsLost,
    RightAndHoldAreLost,
    GroupIsRemoved,
}

fn holding_calls() -> [call::Kind; 2] {
    [call::Kind::Attach(Default::default()), call::Kind::Lease(60_000)]
}

/// Makes a call that holds the channel "a", and retries it. Gives both answers, and why the hold has ended if the
/// second answer gave it.
async fn retry(kind: call::Kind, meanwhile: Meanwhile) -> (wire::Held, answer::Kind, Option<Code>) {
    let guarded = Guarded::start(1, &[]);
    let (owner, hello) = (guarded.cluster.client().await, hello_with(&guarded.token("alice", &talk(""))));
    let position = owner.send("a", "read").await.unwrap();
    let reader = owner.attach("a").await.unwrap();
    reader.commit(position).await.unwrap();
    let mut first_session = guarded.session(&hello, SHARD, "");
    let Ok(answer::Kind::Held(first)) = first_session.call("a", 0, kind.clone()) else { panic!("no hold") };
    assert_eq!(first.committed, Some(position));

    let is_displaced = meanwhile == Meanwhile::RightAndHoldAreLost;
    let _successor = if is_displaced { Some(owner.attach("a").await.unwrap()) } else { None };
    let hello = if meanwhile == Meanwhile::GroupIsRemoved {
        let (add_groups, remove_groups) = (vec!["other".into()], vec!["default".into()]);
        let change = TopicChange { name: "default".into(), add_groups, remove_groups, ..Default::default() };
        owner.set_topic(change).await.unwrap();
        hello
    } else {
        Hello { access_token: guarded.token("alice", &talk("b")), ..hello }
    };
    let mut session = guarded.session(&hello, SHARD, "");
    let second = session.call("a", 0, kind).expect("a call that took effect is not refused");
    let lost =
        |event: &event::Kind| if let event::Kind::Interrupt(it) = event { it.lost.clone() } else { None };
    let why_lost = matches!(second, answer::Kind::Held(_)).then(|| session.socket.expect(lost).code());
    (first, second, why_lost)
}

#[track_caller]
fn assert_unknown(answer: answer::Kind) {
    assert!(matches!(&answer, answer::Kind::Unknown(error) if error.code() == Code::HoldLost), "{answer:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retried_attach_or_lease_with_fewer_rights_learns_its_true_position() {
    for kind in holding_calls() {
        let (first, second, why_lost) = retry(kind, Meanwhile::RightIsLost).await;
        assert_eq!((second, why_lost), (answer::Kind::Held(first), Some(Code::Forbidden)));
    }
}

/// The leader cannot tell such a retry from a forged one that names somebody else's channel.
#[tokio::test(flavor = "multi_thread")]
async fn a_retry_with_fewer_rights_learns_nothing_of_a_channel_that_it_does_not_hold() {
    for kind in holding_calls() {
        assert_unknown(retry(kind, Meanwhile::RightAndHoldAreLost).await.1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retried_attach_or_lease_whose_group_has_gone_ends_as_unknown() {
    for kind in holding_calls() {
        assert_unknown(retry(kind, Meanwhile::GroupIsRemoved).await.1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_two_subjects_messages_have_one_writer_tag() {
    use runnel_proto::packing::UNKNOWN_WRITER;
    use runnel_proto::wire::event::Kind::Delivery;

    let guarded = Guarded::start(1, &[]);
    let [mut alice, mut eve, mut reader, mut plain_reader] =
        [("alice", false), ("eve", false), ("reader", true), ("reader", false)].map(|(subject, unpacks)| {
            guarded.session(&Hello { unpacks, ..hello_with(&guarded.token(subject, &talk(""))) }, SHARD, "")
        });
    let _tokens = (reader.attach("a", 0), reader.attach("e", 0), plain_reader.attach("p", 0));
    let tag_after = |sender: &mut Session, channel, reader: &mut Session| {
        let Ok(answer::Kind::Sent(position)) = sender.call(channel, 0, send("text")) else { panic!() };
        let delivered =
            reader.socket.expect(|event| if let Delivery(it) = event { Some(it.writer_tag) } else { None });
        let start = Some(wire::follow::Start::After(wire::Position { seq: position.seq - 1, ..position }));
        let follow = call::Kind::Follow(wire::Follow { start, ..wire::Follow::default() });
        let Ok(answer::Kind::Followed(page)) = reader.call(channel, 0, follow) else { panic!() };
        assert_eq!(page.writer_tag, delivered);
        delivered
    };
    let (of_alice, of_eve) = (tag_after(&mut alice, "a", &mut reader), tag_after(&mut eve, "e", &mut reader));
    assert!(of_alice != of_eve && ![0, UNKNOWN_WRITER].contains(&of_alice));
    assert_eq!(tag_after(&mut alice, "a", &mut reader), of_alice);
    assert_eq!(tag_after(&mut eve, "a", &mut reader), UNKNOWN_WRITER);
    assert_eq!(tag_after(&mut alice, "p", &mut plain_reader), 0);
}
