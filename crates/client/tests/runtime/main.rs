//! The tokio layer against a scripted node on a real socket: wake-ups, handles, the inbox and closing.

mod node;

use std::time::Duration;

use runnel_client::{ChannelInfo, Client, Code, Event, Failure, Inbox, Reply, limits};
use runnel_proto::wire::{self, answer, call, event};

use node::{Node, at};

const DONE: answer::Kind = answer::Kind::Done(wire::Empty {});

async fn next_message(inbox: &Inbox) -> (u64, u64) {
    let (tag, Event::Message(message)) = inbox.next().await.unwrap() else { panic!("not a message") };
    (tag, message.position.seq)
}

#[tokio::test]
async fn calls_are_ordered_when_made_and_dropping_one_does_not_cancel_it() {
    let mut node = Node::start().await;
    let client = node.client();
    let first = client.send("a", "");
    drop(client.send("b", ""));
    let third = client.send("c", "");
    for (seq, channel) in [(1, "a"), (2, "b"), (3, "c")] {
        assert_eq!(node.answer_next(answer::Kind::Sent(at(seq))).await.channel, channel);
    }
    assert_eq!((third.await, first.await), (Ok(at(3)), Ok(at(1))));
}

#[tokio::test]
#[should_panic(expected = "a token was let in behind a refused one")]
async fn one_joined_future_s_look_leaves_no_hole_in_another_s_sends() {
    let node = Node::start().await;
    let client = node.client();
    let note = async {
        let refused = client.send("chat", vec![0; limits::MAX_MESSAGE_BYTES + 1]);
        tokio::task::yield_now().await;
        refused.await.unwrap_err();
    };
    let (_, kept) = tokio::join!(biased; note, async { [client.send("chat", "first token")] });
    let next = client.send("chat", "next token");
    assert_eq!(client.stats().queued_calls, 0, "a token was let in behind a refused one");
    drop((kept, next));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn more_than_a_socket_can_hold_arrives_whole_and_in_order() {
    let mut node = Node::start().await;
    let client = node.client();
    let body = |seq| vec![seq as u8; limits::MAX_MESSAGE_BYTES];
    let sends: Vec<_> = (1..=24).map(|seq| client.send("chat", body(seq))).collect();
    for (seq, send) in (1..).zip(sends) {
        let call = node.answer_next(answer::Kind::Sent(at(seq))).await;
        assert!(matches!(call.kind, Some(call::Kind::Send(send)) if send.body == body(seq)));
        assert_eq!(send.await, Ok(at(seq)));
    }
}

#[tokio::test]
async fn a_hold_outlasts_its_connection_and_says_why_it_ends() {
    let mut node = Node::start().await;
    let attach = node.client().attach("chat");
    node.hold_next(5, 1).await;
    let mut hold = attach.await.unwrap();
    assert_eq!(hold.next().await.unwrap().position, at(1));

    node.hang_up();
    let reattach = node.hold_next(5, 0).await;
    assert!(matches!(reattach.kind, Some(call::Kind::Reattach(again)) if again.taken == Some(at(1))));
    let interrupt = wire::Interrupt { shard: 1, token: 5, lost: Some(Code::Displaced.into()) };
    let (lost, ()) = tokio::join!(hold.next(), node.tell([event::Kind::Interrupt(interrupt)]));
    assert_eq!(lost, Err(Code::Displaced.into()));
    assert_eq!(hold.next().await, Err(Code::Displaced.into()));
}

#[tokio::test]
async fn a_commit_from_a_thread_outside_the_runtime_is_sent_unprompted() {
    let mut node = Node::start().await;
    let attach = node.client().attach("chat");
    node.hold_next(5, 0).await;
    let hold = attach.await.unwrap();
    let commit = std::thread::scope(|scope| scope.spawn(|| hold.commit(at(1))).join().unwrap());
    assert_eq!(node.answer_next(DONE).await.kind, Some(call::Kind::Commit(at(1))));
    assert_eq!(commit.await, Ok(()));
}

#[tokio::test]
async fn whatever_is_let_go_of_is_detached_and_then_the_client_leaves() {
    let mut node = Node::start().await;
    let client = node.client();
    drop(client.attach("never awaited"));
    let (kept, unclaimed) = (client.attach("dropped"), client.attach("answered"));
    for token in 1..=3 {
        node.hold_next(token, 0).await;
    }
    drop((kept.await.unwrap(), unclaimed, client));
    for token in 1..=3 {
        let call = node.answer_next(DONE).await;
        assert_eq!((call.token, call.kind), (token, Some(call::Kind::Detach(wire::Empty {}))));
    }
    assert_eq!(node.next_call().await, None);
}

#[tokio::test]
async fn holds_take_turns_in_the_inbox_and_a_suspension_holds_back_what_is_queued() {
    let mut node = Node::start().await;
    let client = node.client();
    let inbox = client.inbox();
    client.attach("a").tag(10);
    client.attach("b").tag(20);
    let (answered_first, barrier) = (client.send("a", ""), client.resume("a"));
    node.hold_next(1, 3).await;
    node.hold_next(2, 3).await;
    node.answer_next(answer::Kind::Sent(at(4))).await;
    node.answer_next(DONE).await;
    barrier.await.unwrap();

    let Some((10, Event::Attached(Ok((a, _))))) = inbox.next().await else { panic!() };
    assert_eq!(next_message(&inbox).await, (10, 1));
    let Some((20, Event::Attached(Ok((_b, _))))) = inbox.next().await else { panic!() };
    for expected in [(20, 1), (10, 2), (20, 2)] {
        assert_eq!(next_message(&inbox).await, expected);
    }
    drop(a.suspend_for(Duration::MAX));
    assert_eq!(next_message(&inbox).await, (20, 3));
    assert!(inbox.try_next().is_none());

    answered_first.tag(30);
    assert!(matches!(inbox.next().await, Some((30, Event::Done(Ok(Reply::Sent(_)))))));
}

#[tokio::test]
async fn a_live_message_goes_ahead_of_the_backlogs_in_the_inbox() {
    let mut node = Node::start().await;
    let client = node.client();
    let (inbox, mut holders) = (client.inbox(), Vec::new());
    let mut shard = 0;
    for (token, backlog) in [(1, 0), (2, 3), (3, 3)] {
        client.attach(format!("chat-{token}")).tag(token);
        let barrier = client.resume("barrier");
        shard = node.hold_next(token, backlog).await.shard;
        node.answer_next(DONE).await;
        barrier.await.unwrap();
        let Some((_, Event::Attached(Ok((holder, _))))) = inbox.next().await else { panic!() };
        holders.push(holder);
        if backlog > 0 {
            assert_eq!(next_message(&inbox).await, (token, 1));
        }
    }

    let barrier = client.resume("barrier");
    let message = Some(wire::Message { position: Some(at(1)), ..wire::Message::default() });
    node.tell([event::Kind::Delivery(wire::Delivery { shard, token: 1, message, writer_tag: 0 })]).await;
    node.answer_next(DONE).await;
    barrier.await.unwrap();
    for expected in [(1, 1), (2, 2), (3, 2), (2, 3), (3, 3)] {
        assert_eq!(next_message(&inbox).await, expected);
    }
}

#[tokio::test]
async fn the_longest_backlog_gets_every_other_turn_and_the_others_share_the_rest() {
    let mut node = Node::start().await;
    let client = node.client();
    let (inbox, mut holders) = (client.inbox(), Vec::new());
    let backlogs = || (1..=20).map(|token| (token, if token == 7 { 200 } else { 8 }));
    backlogs().for_each(|(token, _)| client.attach(format!("chat-{token}")).tag(token));
    let barrier = client.resume("barrier");
    for (token, backlog) in backlogs() {
        node.hold_next(token, backlog).await;
    }
    node.answer_next(DONE).await;
    barrier.await.unwrap();

    let mut taken = Vec::new();
    while let Some((tag, event)) = inbox.try_next() {
        match event {
            Event::Attached(outcome) => holders.push(outcome.unwrap()),
            Event::Message(message) => taken.push((tag, message.position.seq)),
            other => panic!("{other:?}"),
        }
    }
    let seqs =
        |taken: &[(u64, u64)], tag| Vec::from_iter(taken.iter().filter(|it| it.0 == tag).map(|it| it.1));
    assert!(backlogs().all(|(tag, count)| seqs(&taken, tag) == Vec::from_iter(1..=count)));
    assert!(backlogs().all(|(tag, _)| seqs(&taken[40..240], tag).len() == if tag == 7 { 105 } else { 5 }));
}

#[tokio::test]
async fn an_inbox_that_never_runs_dry_lets_other_tasks_run_but_not_after_every_128_events() {
    let node = Node::start().await;
    let client = node.client();
    let (inbox, mut longest) = (client.inbox(), 0);
    // A pause of the thread can make any one run short.
    for _ in 0..20 {
        let other_task = tokio::spawn(async {});
        let mut run = 0;
        while !other_task.is_finished() {
            // An empty name is refused at once.
            client.send("", "").tag(0);
            assert!(matches!(inbox.next().await, Some((0, Event::Done(Err(_))))));
            run += 1;
        }
        longest = longest.max(run);
    }
    assert!(longest > 129, "{longest}");
}

#[tokio::test]
async fn closing_ends_the_inbox_after_its_last_events() {
    let mut node = Node::start().await;
    let client = node.client();
    let inbox = client.inbox();
    client.attach("chat").tag(1);
    let (attached, _) = tokio::join!(inbox.next(), node.hold_next(5, 0));
    tokio::join!(client.close(), node.answer_next(DONE));
    assert!(matches!(inbox.next().await, Some((1, Event::Lost(reason))) if reason.code() == Code::Closed));
    assert!(inbox.next().await.is_none());
    assert_eq!(client.send("chat", "").await, Err(Failure::Refused(Code::Closed.into())));
    drop(attached);
}

#[tokio::test]
async fn a_call_can_have_a_deadline_of_its_own() {
    let node = Node::start().await;
    let outcome = node.client().with_deadline(Duration::from_millis(1)).send("chat", "").await;
    assert!(matches!(outcome, Err(Failure::Refused(error)) if error.code() == Code::Unavailable));
}

#[test]
fn a_runtime_that_shuts_down_leaves_nobody_waiting() {
    let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let client = runtime().block_on(async { Client::builder().servers(["127.0.0.1:1"]).build().unwrap() });
    runtime().block_on(async {
        assert_eq!(client.send("chat", "").await, Err(Failure::Refused(Code::Closed.into())));
        client.close().await;
    });
}

#[tokio::test]
async fn a_listing_goes_through_every_page_of_every_shard() {
    let mut node = Node::start().await;
    let mut listing = node.client().list("default", "");
    let page = |names: &[&'static str], next: &'static str| {
        let channels =
            names.iter().map(|&name| ChannelInfo { name: name.into(), ..Default::default() }).collect();
        answer::Kind::Listing(wire::Listing { channels, next: next.into(), children: Vec::new() })
    };
    let script = async {
        for (shard, after, page) in
            [(1, "", page(&["a"], "a")), (1, "a", page(&[], "")), (2, "", page(&["b"], ""))]
        {
            let call = node.answer_next(page).await;
            assert!(
                call.shard == shard
                    && matches!(call.kind, Some(call::Kind::List(list)) if list.after == after)
            );
        }
    };
    let walk = async {
        let mut names = Vec::new();
        while let Some(channels) = listing.next_page().await.unwrap() {
            names.extend(channels.into_iter().map(|channel| channel.name));
        }
        names
    };
    assert_eq!(tokio::join!(walk, script).0, ["a", "b"]);
}

#[tokio::test]
async fn a_node_is_asked_about_itself_without_any_leader() {
    let mut node = Node::start().await;
    let (address, deadline) = (node.address.clone(), Duration::from_secs(600));
    let (status, call) = tokio::join!(runnel_client::node_status(&address, deadline), node.next_call());
    assert_eq!((status.unwrap().node, call), (1, None));

    let outcome = runnel_client::vouch("127.0.0.1:1", deadline).await;
    assert!(matches!(outcome, Err(Failure::Refused(error)) if error.code() == Code::Unavailable));
}

#[cfg(unix)]
#[tokio::test]
#[expect(unsafe_code, reason = "the standard library has no fork")]
async fn a_forked_child_s_calls_are_refused_and_its_parent_goes_on() {
    use std::task::{Context, Poll, Waker};

    let mut node = Node::start().await;
    let client = node.client();
    let before = client.send("chat", "before");
    node.answer_next(answer::Kind::Sent(at(1))).await;
    before.await.unwrap();

    // SAFETY: The child uses only this test's client, whose lock no other thread takes, and exits without unwinding.
    let child = unsafe { libc::fork() };
    if child == 0 {
        let outcome =
            std::pin::pin!(client.send("chat", "child")).poll(&mut Context::from_waker(Waker::noop()));
        let is_refused = matches!(outcome, Poll::Ready(Err(Failure::Refused(error))) if error.code() == Code::ClientCopied);
        // SAFETY: `_exit` has no preconditions.
        unsafe { libc::_exit(i32::from(!is_refused)) };
    }
    let mut status = -1;
    // SAFETY: `status` is a valid place for the child's exit status.
    assert_eq!((unsafe { libc::waitpid(child, &mut status, 0) }, status), (child, 0));

    let after = client.send("chat", "parent");
    assert_eq!(node.answer_next(answer::Kind::Sent(at(2))).await.number, 2);
    assert_eq!(after.await, Ok(at(2)));
}

#[test]
fn names_are_looked_up_while_every_blocking_thread_is_busy() {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.max_blocking_threads(1).enable_all().build().unwrap().block_on(async {
        let (_keeps_it_busy, never) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || never.recv());
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = format!("localhost:{}", listener.local_addr().unwrap().port());
        tokio::select! {
            accepted = listener.accept() => drop(accepted.unwrap()),
            failure = Client::connect([address]) => panic!("it never dialled: {failure:?}"),
        }
    });
}

#[tokio::test]
async fn a_writer_waits_only_for_room_and_fails_as_its_first_failed_message() {
    let mut node = Node::start().await;
    let client = node.client();
    let mut writer = client.writer("chat");
    for _ in 1..1_024 {
        writer.write("a").await.unwrap();
    }
    let room = writer.write("b");
    node.answer_next(answer::Kind::Sent(at(1))).await;
    assert_eq!((room.await, writer.stored()), (Ok(()), 1));
    node.answer_next(answer::Kind::Refused(Code::LimitReached.into())).await;
    let refusal = Failure::Refused(Code::LimitReached.into());
    assert_eq!(writer.flush().await, Err(refusal.clone()));
    assert_eq!((writer.write("c").await, writer.stored()), (Err(refusal), 1));
}

#[tokio::test]
async fn a_read_that_is_dropped_holds_back_no_send() {
    let mut node = Node::start().await;
    let client = node.client();
    let (inspect, send) = (client.inspect("chat"), client.send("chat", ""));
    node.next_call().await;
    drop(inspect);
    node.answer_next(answer::Kind::Sent(at(1))).await;
    assert_eq!(send.await, Ok(at(1)));
    assert_eq!(client.stats().calls_in_flight, 1);
}
