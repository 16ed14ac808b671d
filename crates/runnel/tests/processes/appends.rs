//! Appends: several messages in one step, closure, expiry by a form, and producers, also through failures.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use runnel_bench::cluster::disk;
use runnel_client::{
    Append, AppendMode, Client, Code, Event, Expiry, Form, NodeId, Pool, Position, Producer, TopicChange,
    Verdict,
};
use runnel_proto::NEVER;
use runnel_proto::limits::{LOAN_HEADROOM_BYTES, LOAN_HEADROOM_MESSAGES, MAX_APPENDED};
use runnel_proto::wire::{Reattach, Send, answer, call, event};

use crate::harness::wire::{Session, cost};
use crate::harness::*;

fn numbers(range: impl IntoIterator<Item = u64>) -> Append {
    let send = |number: u64| Send { body: number.to_string().into(), headers: vec![] };
    Append { messages: range.into_iter().map(send).collect(), ..Append::default() }
}

fn closing(append: Append) -> Append {
    Append { form: Some(Form { closed: true, ..Form::default() }), ..append }
}

fn expiring(expiry: Expiry, append: Append) -> Append {
    Append { form: Some(Form { expiry: Some(expiry), ..Form::default() }), ..append }
}

/// A producer's append number `seq`, of three messages.
fn produced(seq: u64) -> Append {
    let producer = Some(Producer { id: "writer".into(), epoch: 2, seq });
    Append { producer, order: format!("{seq:08}").into(), ..numbers(3 * seq + 1..=3 * seq + 3) }
}

async fn verdict(client: &Client, channel: (&str, &str), append: Append) -> Verdict {
    client.try_append(channel, append).await.unwrap().verdict()
}

/// The channel has the numbers from 1 to `count`, each at its own position.
async fn assert_has_numbers(client: &Client, channel: (&str, &str), count: u64) {
    let messages = read_all(client, channel).await;
    let found: Vec<_> = messages.into_iter().map(|message| (message.position.seq, message.body)).collect();
    let expected: Vec<_> = (1..=count).map(|seq| (seq, seq.to_string().into())).collect();
    assert!(found == expected, "{channel:?} should have {count}, and has {found:?}");
}

async fn count(cluster: &Cluster, counter: &str) -> u64 {
    join_all(cluster.nodes().map(|node| cluster.status(node)))
        .await
        .iter()
        .map(|it| it.counters[counter])
        .sum()
}

#[tokio::test(flavor = "multi_thread")]
async fn several_messages_go_to_a_holder_and_a_pool_from_memory_and_can_be_read_back() {
    let cluster = Cluster::start(1);
    let client = cluster.client().await;
    let (held, lent) = (("default", "held"), ("default", "lent"));
    assert_eq!(verdict(&client, held, numbers([])).await, Verdict::Created);
    let empty = client.inspect(held).await.unwrap();
    assert!(empty.exists && empty.first.is_none() && empty.last.unwrap().seq == 0 && empty.form.is_none());
    assert_has_numbers(&client, held, 0).await;

    let mut hold = client.attach(held).await.unwrap();
    client.send(held, "1").await.unwrap();
    let end = client.append(held, numbers(2..=30)).await.unwrap().end.unwrap();
    take(&mut hold, &(1..=30).map(|seq| Position::new(end.life, seq)).collect::<Vec<_>>()).await;
    assert_has_numbers(&client, held, 30).await;

    let mut worker = client.join(Pool::new().with_prefix("lent")).unwrap();
    for first in [1, 21] {
        client.append(lent, numbers(first..first + 20)).await.unwrap();
        let mut loan = in_time("a loan", worker.next()).await.unwrap();
        for seq in first..first + 20 {
            let message = in_time("a delivery", loan.next()).await.unwrap().unwrap();
            assert_eq!((message.position.seq, message.body), (seq, seq.to_string().into()));
            loan.commit(message.position).await.unwrap();
        }
    }
    assert_eq!((count(&cluster, "sends").await, count(&cluster, "births").await), (70, 2));
    // The first 20 may have come before the pool, and the holder's may have had to wait for the leader's lease.
    assert!(count(&cluster, "kept_deliveries").await >= 20);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_append_that_is_too_much_adds_nothing() {
    let cluster = Cluster::start(1);
    let client = cluster.client().await;
    let limits =
        TopicChange { max_unread_messages: Some(5), max_topic_unread_bytes: Some(1), ..topic("tight") };
    client.create_topic(limits).await.unwrap();
    let channel = ("tight", "chat");
    assert_refused(client.append(channel, numbers(1..=6)).await, Code::LimitReached);
    assert_refused(
        client.append(channel, expiring(Expiry::Ttl(3_600_001), numbers([1]))).await,
        Code::BadRequest,
    );
    assert!(!exists(&client, channel).await);
    assert_eq!(verdict(&client, channel, numbers(1..=3)).await, Verdict::Created);
    assert_refused(client.append(channel, closing(numbers([4]))).await, Code::TopicFull);
    assert_eq!(verdict(&client, channel, closing(numbers([]))).await, Verdict::Added);
    assert_has_numbers(&client, channel, 3).await;

    // With its name in each message, this would be more than an entry can hold.
    let (long, send) = ("n".repeat(255), Send { body: random_body(88), headers: vec![] });
    let largest = Append { messages: vec![send; MAX_APPENDED], ..Append::default() };
    assert_refused(client.append(("streams", &long[..]), largest.clone()).await, Code::MessageTooLarge);
    assert_eq!(verdict(&client, ("streams", &long[..128]), largest).await, Verdict::Created);
    assert_eq!(read_all(&client, ("streams", &long[..128])).await.len(), MAX_APPENDED);
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_loan_s_own_producer_passes_the_limits_on_what_is_unread() {
    let cluster = Cluster::start(1);
    let (client, stranger) = (cluster.client().await, cluster.client().await);
    let limits = TopicChange {
        max_unread_messages: Some(1),
        max_unread_bytes: Some(1),
        max_topic_unread_bytes: Some(1),
        history: Some(NEVER),
        ..topic("default")
    };
    client.set_topic(limits).await.unwrap();
    client.append("chat", numbers([1])).await.unwrap();
    let mut worker = client.join(Pool::new()).unwrap();
    let loan = in_time("a loan", worker.next()).await.unwrap();
    let by = |id: &'static str, epoch, seq| Append {
        producer: Some(Producer { id: id.into(), epoch, seq }),
        ..numbers([2])
    };
    let token = loan.lent().held.token.0;
    assert_refused(stranger.append("chat", by("loan", token, 0)).await, Code::TopicFull);
    assert_refused(client.append("chat", by("other", token, 0)).await, Code::TopicFull);
    assert_refused(client.append("chat", by("loan", token + 1, 0)).await, Code::TopicFull);
    assert_eq!(verdict(&client, ("default", "chat"), by("loan", token, 0)).await, Verdict::Added);

    let hold = client.attach("chat").await.unwrap();
    assert_refused(client.append("chat", by("loan", token, 1)).await, Code::TopicFull);
    assert_refused(client.append("chat", by("loan", hold.token().0, 0)).await, Code::TopicFull);
    assert_has_numbers(&client, ("default", "chat"), 2).await;
}

/// Makes a topic with one message, and lets that channel's borrower add `append` at most so many `times`.
/// Returns how many of those appends were stored, and the code of the first refusal.
async fn append_as_borrower(
    client: &Client,
    limits: TopicChange,
    append: &Append,
    times: u64,
) -> (u64, Option<Code>) {
    let name = limits.name.clone();
    client.create_topic(limits).await.unwrap();
    client.append((&*name, "chat"), numbers([1])).await.unwrap();
    let mut worker = client.join(Pool::new().in_topic(name.clone()).deadline(10 * PATIENCE)).unwrap();
    let loan = in_time("a loan", worker.next()).await.unwrap();
    for seq in 0..times {
        let producer = Some(Producer { id: "loan".into(), epoch: loan.lent().held.token.0, seq });
        if let Err(failure) = client.append((&*name, "chat"), Append { producer, ..append.clone() }).await {
            return (seq, Some(failure.error().code()));
        }
    }
    (times, None)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_borrower_passes_a_limit_only_by_its_headroom_and_only_where_history_is_kept() {
    let cluster = Cluster::start(1);
    let client = cluster.client().await;
    let kept = |name| TopicChange { history: Some(NEVER), ..topic(name) };
    let (small, large) = (numbers([2]), Send { body: vec![0; 1 << 19].into(), headers: vec![] });
    let large = Append { messages: vec![large], ..Append::default() };

    let limits = TopicChange { max_unread_messages: Some(3), ..topic("dropped") };
    assert_eq!(append_as_borrower(&client, limits, &small, 9).await, (2, Some(Code::LimitReached)));

    // With the first message, two of these come to one less than twice the limit and the headroom.
    let half = numbers(0..LOAN_HEADROOM_MESSAGES / 2 + 2);
    let limits = TopicChange { max_unread_messages: Some(3), ..kept("messages") };
    assert_eq!(append_as_borrower(&client, limits, &half, 9).await, (2, Some(Code::LimitReached)));

    let fit = LOAN_HEADROOM_BYTES >> 19;
    let limits = TopicChange { max_unread_bytes: Some(1), ..kept("bytes") };
    assert_eq!(append_as_borrower(&client, limits, &large, fit + 9).await, (fit, Some(Code::LimitReached)));
    let limits = TopicChange { max_topic_unread_bytes: Some(1), ..kept("whole") };
    assert_eq!(append_as_borrower(&client, limits, &large, fit + 9).await, (fit, Some(Code::TopicFull)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backlog_from_before_a_limit_leaves_a_borrower_its_headroom() {
    let cluster = Cluster::start(1);
    let client = cluster.client().await;
    let large = Append {
        messages: vec![Send { body: vec![0; 1 << 19].into(), headers: vec![] }],
        ..Append::default()
    };
    let (half, fit) = (numbers(0..LOAN_HEADROOM_MESSAGES / 2), LOAN_HEADROOM_BYTES >> 19);
    let cases = [
        (TopicChange { max_unread_messages: Some(1), ..topic("messages") }, &half, 2, Code::LimitReached),
        (TopicChange { max_unread_bytes: Some(1), ..topic("bytes") }, &large, fit, Code::LimitReached),
        (TopicChange { max_topic_unread_bytes: Some(1), ..topic("whole") }, &large, fit, Code::TopicFull),
    ];
    for (limits, append, fit, code) in cases {
        let name = limits.name.clone();
        client.create_topic(TopicChange { history: Some(NEVER), ..topic(&name) }).await.unwrap();
        for _ in 0..=fit {
            client.append((&*name, "chat"), append.clone()).await.unwrap();
        }
        client.set_topic(limits).await.unwrap();
        let mut worker = client.join(Pool::new().in_topic(name.clone()).deadline(10 * PATIENCE)).unwrap();
        let loan = in_time("a loan", worker.next()).await.unwrap();
        let by_borrower = |seq| {
            let producer = Some(Producer { id: "loan".into(), epoch: loan.lent().held.token.0, seq });
            client.append((&*name, "chat"), Append { producer, ..append.clone() })
        };
        for seq in 0..fit {
            by_borrower(seq).await.unwrap();
        }
        assert_refused(by_borrower(fit).await, code);
    }
}

/// What a hold gets until it is told of the end, as each `seq`.
fn until_finished(session: &mut Session) -> Vec<u64> {
    let mut seqs = Vec::new();
    loop {
        let (seq, is_end) = session.socket.expect(|event| match event {
            event::Kind::Delivery(delivery) => Some((delivery.message.as_ref()?.position?.seq, false)),
            event::Kind::Finished(finished) => Some((finished.end?.seq, true)),
            _ => None,
        });
        seqs.push(seq);
        if is_end {
            return seqs;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_holder_is_told_of_the_end_once_behind_the_last_message() {
    let cluster = Cluster::start(1);
    let client = cluster.client().await;
    let shard = shards(&client).await[0];
    let mut names = names_in(&client, shard, "default", "chat");
    let [live, slow, skipped, empty] = [(); 4].map(|()| names.next().unwrap());
    let mut session = Session::open(&cluster, shard, "default").await;
    session.socket.drain();

    let token = session.attach(&live, 0);
    let end = client.append(&live[..], closing(numbers(1..=3))).await.unwrap().end;
    assert_eq!(until_finished(&mut session), [1, 2, 3, 3]);
    assert_refused(client.send(&live[..], "late").await, Code::ChannelClosed);
    assert!(client.inspect(&live[..]).await.unwrap().form.unwrap().closed);
    session.call(&live, token, call::Kind::Commit(Position { seq: 1, ..end.unwrap() })).unwrap();
    assert_eq!(session.socket.drain(), []);
    session.call(&live, token, call::Kind::Reattach(Reattach::default())).unwrap();
    assert_eq!(until_finished(&mut session), [2, 3, 3]);

    for name in [&slow, &skipped] {
        let token = session.attach(name, cost("1"));
        let end = client.append(&name[..], numbers(1..=2)).await.unwrap().end.unwrap();
        client.append(&name[..], closing(numbers([]))).await.unwrap();
        assert_eq!((session.delivery(token).body, session.socket.drain()), ("1".into(), vec![]));
        if *name == slow {
            session.credit(name, token, cost("1"));
            assert_eq!(until_finished(&mut session), [2, 2]);
        } else {
            session.call(name, token, call::Kind::Commit(end)).unwrap();
            assert_eq!(until_finished(&mut session), [2]);
        }
    }

    session.attach(&empty, 0);
    client.append(&empty[..], closing(numbers([]))).await.unwrap();
    assert_eq!(until_finished(&mut session), [0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_form_ends_a_channel_on_time_in_a_quiet_shard_unless_it_is_unread() {
    const TTL: Duration = Duration::from_millis(2_500);
    const MARGIN: Duration = Duration::from_millis(100);
    let cluster = Cluster::start(3);
    let client = cluster.client().await;
    let (sliding, fixed, unread) = (("streams", "sliding"), ("streams", "fixed"), ("default", "unread"));
    let (ttl, time) = (Expiry::Ttl(millis(TTL)), Expiry::ExpiresAt(now_millis() + millis(TTL)));
    let end = client.append(unread, expiring(ttl, numbers([1]))).await.unwrap().end.unwrap();
    client.append(fixed, expiring(time, numbers([]))).await.unwrap();
    client.append(sliding, expiring(ttl, numbers([1]))).await.unwrap();
    tokio::time::sleep(TTL + MARGIN).await;
    assert!(!exists(&client, sliding).await && !exists(&client, fixed).await);
    assert_eq!(client.list("streams", "").next_page().await.unwrap(), None);
    let listed = client.list("default", "").next_page().await.unwrap().unwrap();
    assert_eq!(listed[0].form.as_ref().unwrap().expiry, Some(ttl));

    let before_commit = Instant::now();
    commit(&client, unread, end).await;
    until_gone(&client, unread).await;
    assert_waited(before_commit, TTL);
    until("the census has let go of them", async || count(&cluster, "deaths").await == 3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retry_at_the_next_leader_gets_the_first_verdict() {
    let mut cluster = Cluster::start(3);
    let shard = cluster.client().await.locate(("streams", "chat")).unwrap().shard;
    let mut session = Session::open(&cluster, shard, "streams").await;
    let calls = [produced(0), produced(2), produced(1), produced(0), closing(produced(2)), numbers([0])];
    let call_all = |session: &mut Session| {
        session.last_number = 0;
        calls.clone().map(|append| match session.call("chat", 0, call::Kind::Append(Box::new(append))) {
            Ok(answer::Kind::Appended(appended)) => appended,
            other => panic!("the append was answered with {other:?}"),
        })
    };
    let first = call_all(&mut session);
    use Verdict::*;
    assert_eq!(first.map(|appended| appended.verdict()), [Created, Gap, Added, Repeated, Added, IsClosed]);

    let leader = cluster.leader(shard).await;
    cluster.kill(leader).unwrap();
    session.reopen(&cluster).await;
    assert_eq!(call_all(&mut session), first);
    assert_has_numbers(&cluster.client().await, ("streams", "chat"), 9).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn forms_and_producers_outlast_a_killed_leader_a_restart_and_a_rebuilt_replica() {
    const REBUILT: NodeId = NodeId(2);
    let mut cluster = Cluster::start(3);
    let client = cluster.client().await;
    let shards = shards(&client).await;
    let name_in = |&shard| names_in(&client, shard, "streams", "chat").next().unwrap();
    let names: Vec<String> = shards.iter().map(name_in).collect();
    let form = Form {
        content_type: "text/plain".into(),
        closed: true,
        expiry: Some(Expiry::Ttl(900_000)),
        ..Form::default()
    };
    let (empty, create) = (("streams", "empty"), Append { mode: AppendMode::New.into(), ..numbers([]) });
    let create = Append { form: Some(form), ..create };
    assert_eq!(verdict(&client, empty, create.clone()).await, Verdict::Created);

    // The library's retries are answered from the session, so none of these is ever found to be repeated.
    let (done, is_over) = (AtomicU64::new(0), AtomicBool::new(false));
    let write = async |name: &String| {
        let mut next = 0;
        while !is_over.load(Relaxed) {
            let calls = (next..next + 4).map(|seq| client.append(("streams", &name[..]), produced(seq)));
            for appended in join_all(calls).await.into_iter().map(Result::unwrap) {
                let expected = if next == 0 { Verdict::Created } else { Verdict::Added };
                assert_eq!((appended.verdict(), appended.producer), (expected, next));
                next += 1;
            }
            done.fetch_add(1, Relaxed);
        }
        next
    };
    let kill = async {
        for victim in [Some(NodeId(1)), None] {
            let enough = done.load(Relaxed) + 20 * names.len() as u64;
            until("appends are accepted", async || done.load(Relaxed) >= enough).await;
            victim.into_iter().for_each(|node| cluster.kill(node).unwrap());
        }
        is_over.store(true, Relaxed);
    };
    let (written, ()) = tokio::join!(join_all(names.iter().map(write)), kill);
    cluster.start_node(NodeId(1)).unwrap();
    cluster.until_whole();

    let verify = async || {
        assert_eq!(verdict(&client, empty, create.clone()).await, Verdict::Exists);
        for (name, &next) in names.iter().zip(&written) {
            let channel = ("streams", &name[..]);
            let stale = Producer { epoch: 1, ..produced(0).producer.unwrap() };
            for (append, expected) in [
                (produced(next - 1), Verdict::Repeated),
                (produced(next + 1), Verdict::Gap),
                (Append { producer: Some(stale), ..produced(next) }, Verdict::StaleEpoch),
                (Append { producer: None, ..produced(next - 1) }, Verdict::OutOfOrder),
            ] {
                assert_eq!(verdict(&client, channel, append).await, expected);
            }
            assert_has_numbers(&client, channel, 3 * next).await;
        }
    };
    verify().await;

    // After this the records come from the index and from a transfer, and not from the log.
    for node in cluster.nodes() {
        let checkpoints = async || cluster.status(node).await.counters["checkpoints"];
        let before = checkpoints().await;
        let saved = async || client.send("other", "").await.is_ok() && checkpoints().await > before;
        until("a checkpoint", saved).await;
    }
    cluster.kill_all();
    cluster.start_all();
    verify().await;

    cluster.kill(REBUILT).unwrap();
    disk::wipe(&cluster.folder(REBUILT)).unwrap();
    cluster.start_node(REBUILT).unwrap();
    cluster.until_whole();
    cluster.led_by(REBUILT, verify).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_unmet_condition_refuses_an_append_whether_it_is_awaited_or_tagged() {
    let cluster = Cluster::start(1);
    let client = cluster.client().await;
    let channel = ("streams", "chat");
    let new = |append| Append { mode: AppendMode::New.into(), ..append };
    let by =
        |epoch, seq| Append { producer: Some(Producer { id: "writer".into(), epoch, seq }), ..numbers([0]) };
    client.append(channel, produced(0)).await.unwrap();
    assert_eq!(client.append(channel, produced(0)).await.unwrap().verdict(), Verdict::Repeated);
    assert_eq!(client.append(channel, new(numbers([]))).await.unwrap().verdict(), Verdict::Exists);
    let inbox = client.inbox();
    for (append, code) in [
        (by(1, 0), Code::StaleEpoch),
        (by(2, 2), Code::Gap),
        (by(3, 1), Code::EpochBegunLate),
        (Append { order: "0".into(), ..numbers([0]) }, Code::OutOfOrder),
        (Append { expected_last: Some(Position::START), ..numbers([0]) }, Code::WrongPosition),
        (new(numbers([0])), Code::ChannelExists),
        (new(closing(numbers([]))), Code::OtherForm),
    ] {
        assert_refused(client.append(channel, append.clone()).await, code);
        client.append(channel, append).tag(1);
        let Some((1, Event::Done(outcome))) = inbox.next().await else { panic!("not the append's outcome") };
        assert_refused(outcome, code);
    }
    client.close_channel(channel).await.unwrap();
    assert_refused(client.append(channel, numbers([0])).await, Code::ChannelClosed);
    assert_has_numbers(&client, channel, 3).await;
}

/// Each writer appends the number after the last one that it has seen. A lost update would store a number twice, and
/// a retry that was judged afresh would report a refusal for an append that was stored.
#[tokio::test(flavor = "multi_thread")]
async fn writers_that_expect_the_last_position_lose_no_update_through_a_killed_leader() {
    let mut cluster = Cluster::start(3);
    let (client, channel) = (cluster.client().await, ("streams", "counter"));
    let shard = client.locate(channel).unwrap().shard;
    let writers = join_all((0..8).map(|_| cluster.client())).await;
    let (won, lost, is_over) = (AtomicU64::new(0), AtomicU64::new(0), AtomicBool::new(false));
    let write = async |writer: &Client| {
        let mut last = Position::START;
        while !is_over.load(Relaxed) {
            let append = Append { expected_last: Some(last), ..numbers([last.seq + 1]) };
            let appended = writer.try_append(channel, append).await.unwrap();
            let tally = if appended.verdict() == Verdict::WrongPosition { &lost } else { &won };
            tally.fetch_add(1, Relaxed);
            last = appended.end.unwrap();
        }
    };
    let kill = async {
        until("appends are accepted", async || won.load(Relaxed) >= 100).await;
        let leader = cluster.leader(shard).await;
        cluster.kill(leader).unwrap();
        let enough = won.load(Relaxed) + 100;
        until("appends are accepted again", async || won.load(Relaxed) >= enough).await;
        is_over.store(true, Relaxed);
    };
    tokio::join!(join_all(writers.iter().map(write)), kill);
    assert!(lost.load(Relaxed) > 0);
    assert_has_numbers(&client, channel, won.load(Relaxed)).await;
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn a_nearly_full_disk_refuses_appends_but_not_a_close() {
    let root = std::path::Path::new(env!("CARGO_TARGET_TMPDIR")).join("small-disk-for-appends");
    isolation::isolated(async |namespaces| {
        namespaces.mount_disk(&root, 384 << 20);
        let cluster = Cluster::start_with(1, |options| options.data = Some(root.clone()));
        let (client, channel) = (cluster.client().await, ("streams", "chat"));
        let messages = vec![Send { body: random_body(256 << 10), headers: vec![] }; 2];
        let bulk = Append { messages, ..Append::default() };
        let mut last = 0;
        let refusal = loop {
            match client.append(channel, bulk.clone()).await {
                Ok(appended) => last = appended.end.unwrap().seq,
                failed => break failed,
            }
        };
        assert_refused(refusal, Code::DiskFull);
        assert_refused(client.append(channel, closing(bulk)).await, Code::DiskFull);
        let closed = client.append(channel, closing(numbers([]))).await.unwrap();
        assert_eq!((closed.verdict(), closed.closed, closed.end.unwrap().seq), (Verdict::Added, true, last));
    })
    .await;
}
