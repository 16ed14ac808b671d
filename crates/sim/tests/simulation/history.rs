//! A topic's `history` is changed while a channel is in use.

use std::time::Duration;

use runnel_client::protocol::Operation;
use runnel_client::{Failure, Position, Reply, ShardId, Start, TopicChange};
use runnel_proto::NEVER;
use runnel_sim::{ClientId, EPOCH, Setup, Subject, Ticket, World};

use crate::cast::{A, B, C, SHARD, Script, chat, play_so_often, seconds, with_short_memory};

fn set_history(world: &mut World, client: ClientId, history: u64) {
    let change = TopicChange { name: "default".into(), history: Some(history), ..TopicChange::default() };
    assert_eq!(world.ask(client, Operation::SetTopic(change)), Ok(()));
}

fn first(world: &mut World, client: ClientId) -> Option<Position> {
    world.inspect(client, &chat()).unwrap().first
}

/// Sends a message each second for 40 s under a history of never, and commits them.
/// Gives each message with the moment at which it was sent.
fn fill(world: &mut World, client: ClientId) -> Vec<(Position, Duration)> {
    set_history(world, client, NEVER);
    let mut sent = Vec::new();
    for _ in 0..40 {
        world.run_for(seconds(1));
        sent.push((world.sent(client), world.now()));
    }
    let (hold, last) = (world.attached(client), sent[39].0);
    world.await_message(hold, last);
    world.committed(hold, last);
    sent
}

/// The history is 20 s, and the cluster's clock may be 400 ms out.
fn assert_each_leaves_in_time(world: &mut World, client: ClientId, sent: &[(Position, Duration)]) {
    for _ in 0..25 {
        let first = first(world, client);
        for &(message, at) in sent {
            let (is_held, age) = (first.is_some_and(|it| it <= message), (world.now() - at).as_millis());
            assert!(
                if is_held { age < 25_400 } else { age > 19_600 },
                "{message} at {age} ms, from {first:?}"
            );
        }
        world.run_for(seconds(1));
    }
}

#[test]
fn messages_leave_by_their_own_times_after_the_history_is_shortened() {
    play_so_often(3, with_model, |world, client| {
        let sent = fill(world, client);
        set_history(world, client, 20_000);
        world.run_for(seconds(1));
        assert_each_leaves_in_time(world, client, &sent);
    });
}

#[test]
fn the_next_leader_splits_the_stamps_if_the_first_dies() {
    play_so_often(3, with_model, |world, client| {
        let sent = fill(world, client);
        set_history(world, client, 20_000);
        world.kill(A);
        world.run_for(seconds(4));
        assert_each_leaves_in_time(world, client, &sent);
    });
}

#[test]
fn a_message_leaves_in_time_after_the_history_is_made_a_little_longer() {
    play_so_often(3, with_model, |world, client| {
        set_history(world, client, 20_000);
        // A period of 5 s begins at 45 s, and one of 5.5 s at 49.5 s.
        let phase = (EPOCH + world.now()).as_millis() as u64 % 55_000;
        world.run_for(Duration::from_millis((100_200 - phase) % 55_000));
        let (old, old_at) = (world.sent(client), world.now());
        world.run_for(Duration::from_millis(4_500));
        let second = world.sent(client);
        set_history(world, client, 22_000);
        world.run_for(old_at + Duration::from_millis(9_500) - world.now());
        let last = world.sent(client);
        commit(world, client, last);
        world.run_for(old_at + Duration::from_millis(21_600) - world.now());
        assert_eq!(first(world, client), Some(old));
        world.run_for(old_at + Duration::from_millis(27_900) - world.now());
        assert_eq!(first(world, client), Some(second), "a message stays for over 1.25 times the history");
    });
}

fn with_model(seed: u64) -> Setup {
    Setup { has_model: true, ..with_short_memory(seed) }
}

/// Sends a message just after a multiple of 5 s, and another 9 s later, at the end of the next such period.
/// Gives each with the moment at which it was sent.
fn send_two_periods_apart(world: &mut World, client: ClientId) -> [(Position, Duration); 2] {
    set_history(world, client, NEVER);
    world.run_for(Duration::from_millis(5_500 - (EPOCH + world.now()).as_millis() as u64 % 5_000));
    let old = (world.sent(client), world.now());
    world.run_for(seconds(9));
    [old, (world.sent(client), world.now())]
}

fn commit(world: &mut World, client: ClientId, last: Position) {
    let hold = world.attached(client);
    world.await_message(hold, last);
    world.committed(hold, last);
}

#[test]
fn a_split_refuses_no_read_since_a_time_that_would_miss_nothing() {
    play_so_often(1, with_model, |world, client| {
        let [(old, old_at), (new, _)] = send_two_periods_apart(world, client);
        commit(world, client, new);
        set_history(world, client, 20_000);
        world.run_for(seconds(17));
        assert_eq!(first(world, client), Some(old.next()));
        let mut read_since = |moment: Duration| {
            let since = Start::Since((EPOCH + moment).as_millis() as u64);
            let read = world.call(client, &chat(), None, |chat| Operation::Read(chat, since, 9));
            world.outcome(read)
        };
        assert!(read_since(old_at - seconds(1)).is_err(), "a read misses a message");
        let Ok(Reply::Page(page)) = read_since(old_at + seconds(1)) else { panic!("a read is refused") };
        assert_eq!(Vec::from_iter(page.messages.iter().map(|it| it.position)), [new]);
    });
}

/// Has an entry logged whose time is in doubt.
fn send_in_doubt(world: &mut World, client: ClientId) -> (Position, Duration) {
    world.slow_links(None, Duration::from_millis(1_000));
    world.run_for(seconds(20));
    let at = world.now();
    let message = world.sent(client);
    world.slow_links(None, Duration::ZERO);
    world.run_for(seconds(3));
    (message, at)
}

#[test]
fn doubt_about_the_time_delays_a_split_stamp_by_no_more_than_itself() {
    play_so_often(1, with_model, |world, client| {
        set_history(world, client, NEVER);
        // A history of 80 s has periods of 20 s. The messages are at the start of one, at its very end, and late in the next.
        world.run_for(Duration::from_millis(20_500 - (EPOCH + world.now()).as_millis() as u64 % 20_000));
        let (old, old_at) = (world.sent(client), world.now());
        world.run_for(old_at + Duration::from_millis(19_350) - world.now());
        let at_end = world.sent(client);
        world.run_for(seconds(18));
        world.sent(client);
        let (last, _) = send_in_doubt(world, client);
        commit(world, client, last);
        set_history(world, client, 80_000);
        world.run_for(old_at + seconds(79) - world.now());
        assert_eq!(first(world, client), Some(old));
        world.run_for(seconds(3));
        assert_eq!(first(world, client), Some(at_end));
    });
}

#[test]
fn a_message_that_was_sent_in_doubt_does_not_leave_early_after_a_split() {
    play_so_often(1, with_model, |world, client| {
        set_history(world, client, NEVER);
        let (old, old_at) = send_in_doubt(world, client);
        world.run_for(seconds(8));
        let new = world.sent(client);
        commit(world, client, new);
        set_history(world, client, 20_000);
        world.run_for(old_at + Duration::from_millis(19_950) - world.now());
        assert_eq!(first(world, client), Some(old));
        world.run_for(seconds(3));
        assert_eq!(first(world, client), Some(new));
    });
}

/// Has the leader take a message while it hears two clocks that are 3 s apart. In the same turn it hears the third clock.
fn send_as_doubt_ends(world: &mut World, client: ClientId) -> (Position, Duration) {
    world.sent(client);
    world.isolate(C);
    world.drift_clock(A, -8, true);
    world.run_for(seconds(40));
    // This opens the shard at whichever node leads by now, and logs no doubt.
    world.last(client);
    let leader = world.leader(SHARD).unwrap();
    world.mend(leader, C);
    world.run_for(seconds(2));
    world.pause(leader);
    let (send, at) = (world.send(client, &chat(), 10), world.now());
    world.run_for(Duration::from_millis(10));
    world.mend(C, leader);
    world.run_for(Duration::from_millis(120));
    world.unpause(leader);
    let Ok(Reply::Sent(message)) = world.outcome(send) else { panic!("a send has failed") };
    world.heal();
    (message, at)
}

#[test]
fn a_message_that_was_taken_just_before_doubt_ended_does_not_leave_early_after_a_split() {
    play_so_often(3, with_model, |world, client| {
        set_history(world, client, NEVER);
        let (old, old_at) = send_as_doubt_ends(world, client);
        world.run_for(seconds(11));
        let new = world.sent(client);
        commit(world, client, new);
        set_history(world, client, 20_000);
        world.run_for(old_at + Duration::from_millis(19_600) - world.now());
        assert_eq!(first(world, client), Some(old));
        world.run_for(seconds(5));
        assert_eq!(first(world, client), Some(new));
    });
}

/// Shortens the history while no node can look the messages' times up, and lets `mend` end that.
fn assert_exact_once_answered(mend: impl Fn(&mut World, Ticket)) {
    play_so_often(3, with_model, |world, client| {
        let sent = fill(world, client);
        for node in [A, B, C] {
            world.hang_reads(node);
        }
        let change = TopicChange { name: "default".into(), history: Some(20_000), ..TopicChange::default() };
        let call = world.administer(client, Operation::SetTopic(change));
        world.run_for(Duration::from_millis(500));
        if !world.has_ended(call) {
            mend(world, call);
        }
        world.outcome(call).unwrap();
        assert_ne!(first(world, client), Some(sent[0].0), "a message of 39 s is still held");
        assert_each_leaves_in_time(world, client, &sent);
    });
}

#[test]
fn a_shorter_history_is_exact_as_soon_as_it_is_answered() {
    assert_exact_once_answered(|world, _| world.heal());
}

#[test]
fn a_shorter_history_is_exact_when_it_is_answered_after_a_failover() {
    assert_exact_once_answered(|world, call| {
        // A leads the control group too. Its successors can't look the times up either, so they must not answer.
        assert_eq!(world.leader(ShardId::CONTROL), Some(A));
        world.kill(A);
        world.run_until("others lead", seconds(5), |world| {
            [ShardId::CONTROL, SHARD].iter().all(|&shard| world.leader(shard).is_some_and(|node| node != A))
        });
        world.run_for(seconds(2));
        assert!(!world.has_ended(call), "a new leader has answered before the split");
        world.heal();
    });
}

/// Gives the topic `default` so many channels that a pass through them takes about half a second. They come after `chat`.
fn add_many_channels(world: &mut World, client: ClientId) {
    add_many_channels_to(world, client, "default", "other");
}

fn add_many_channels_to(world: &mut World, client: ClientId, topic: &str, prefix: &str) {
    for batch in 0..50 {
        let subject = |number| Subject::new(topic, &format!("{prefix}-{batch}-{number}"));
        for send in Vec::from_iter((0..100).map(|number| world.send(client, &subject(number), 1))) {
            world.outcome(send).unwrap();
        }
    }
    world.run_for(seconds(2));
}

fn begin_change(world: &mut World, client: ClientId, topic: &str, history: u64) -> Ticket {
    let change = TopicChange { name: topic.into(), history: Some(history), ..TopicChange::default() };
    world.administer(client, Operation::SetTopic(change))
}

#[test]
fn a_change_of_history_is_answered_while_more_keep_coming() {
    play_so_often(1, with_short_memory, |world, client| {
        let sent = fill(world, client);
        add_many_channels(world, client);
        let mut calls = Vec::new();
        for number in 0..30 {
            calls.push(begin_change(world, client, "default", 20_000 - 4 * number));
            world.run_for(Duration::from_millis(100));
        }
        assert!(calls[..10].iter().all(|&call| world.has_ended(call)), "a change waits for later ones");
        assert_ne!(first(world, client), Some(sent[0].0));
        for call in calls {
            world.outcome(call).unwrap();
        }
    });
}

#[test]
fn a_pass_that_began_before_a_change_of_history_does_not_answer_it() {
    play_so_often(1, with_short_memory, |world, client| {
        let sent = fill(world, client);
        add_many_channels(world, client);
        let earlier = begin_change(world, client, "default", 1_000_000);
        world.run_for(Duration::from_millis(200));
        let later = begin_change(world, client, "default", 20_000);
        world.outcome(earlier).unwrap();
        assert!(!world.has_ended(later), "a change is answered before its pass");
        world.outcome(later).unwrap();
        assert_each_leaves_in_time(world, client, &sent);
    });
}

#[test]
fn a_change_of_a_small_topic_s_history_does_not_wait_for_a_large_one_s() {
    play_so_often(1, with_short_memory, |world, client| {
        create_logs(world, client);
        let sent = fill(world, client);
        add_many_channels(world, client);
        let large = begin_change(world, client, "default", 20_000);
        world.run_for(Duration::from_millis(50));
        let small = begin_change(world, client, "logs", 20_000);
        world.outcome(small).unwrap();
        assert!(!world.has_ended(large), "a small topic waits for a large one");
        world.outcome(large).unwrap();
        assert_each_leaves_in_time(world, client, &sent);
    });
}

#[test]
fn a_history_that_keeps_changing_does_not_wait_for_another_topic_s_pass() {
    play_so_often(1, with_short_memory, |world, client| {
        create_logs(world, client);
        for (topic, prefix) in [("logs", "a"), ("default", "a"), ("default", "b"), ("default", "c")] {
            add_many_channels_to(world, client, topic, prefix);
        }
        let large = begin_change(world, client, "default", 20_000);
        world.run_for(Duration::from_millis(50));
        let (mut small, mut last) = (vec![begin_change(world, client, "logs", 20_000)], 20_000);
        for number in 1..100 {
            world.run_for(Duration::from_millis(100));
            if world.has_ended(small[0]) || world.has_ended(large) {
                break;
            }
            last = 20_000 - 4 * number;
            small.push(begin_change(world, client, "logs", last));
        }
        assert!(
            !world.has_ended(large) && world.has_ended(small[0]),
            "a changing history waits for another topic's pass"
        );
        world.outcome(small.remove(0)).unwrap();
        world.outcome(large).unwrap();
        for change in small {
            let outcome = world.outcome(change);
            assert!(matches!(outcome, Ok(_) | Err(Failure::Unknown(_))), "{outcome:?}");
        }
        assert_eq!(world.cluster().topics.iter().find(|it| it.name == "logs").unwrap().history, last);

        let alone = begin_change(world, client, "logs", last - 4);
        world.outcome(alone).unwrap();
        // The large pass has gone over these, and their messages are unread.
        for batch in 0..50 {
            for (topic, prefix) in [("default", "b"), ("default", "c")] {
                world.read_all(client, &Subject::new(topic, &format!("{prefix}-{batch}-{batch}")));
            }
        }
    });
}

#[test]
fn a_change_of_history_does_not_wait_until_another_topic_s_long_channel_has_been_measured() {
    play_so_often(1, with_short_memory, |world, client| {
        let logs = create_logs(world, client);
        for _ in 0..1_400 {
            for send in Vec::from_iter((0..100).map(|_| world.send(client, &log(), 1))) {
                world.outcome(send).unwrap();
            }
        }
        world.run_for(seconds(40));
        assert!(log_takes(world, client, 2_000));
        for node in [A, B, C] {
            world.slow_disk(node, Some(Duration::from_millis(200)));
        }
        let long = begin_change(world, client, "logs", 20_000);
        world.run_for(Duration::from_millis(200));
        let small = begin_change(world, client, "default", 20_000);
        world.outcome(small).unwrap();
        assert!(!world.has_ended(long), "a small topic waits for a long channel");
        world.outcome(long).unwrap();
        for (limit, is_taken) in [(2_000, false), (2_100, true)] {
            let change = TopicChange { max_unread_bytes: Some(limit), ..logs.clone() };
            assert_eq!(world.ask(client, Operation::SetTopic(change)), Ok(()));
            assert_eq!(log_takes(world, client, 10), is_taken, "a paused split is miscounted");
        }
    });
}

fn log() -> Subject {
    Subject::new("logs", "log")
}

/// Creates a topic without groups that keeps everything. Gives a change that names it.
fn create_logs(world: &mut World, client: ClientId) -> TopicChange {
    let logs = TopicChange { name: "logs".into(), ..TopicChange::default() };
    assert_eq!(world.ask(client, Operation::CreateTopic(logs.clone())), Ok(()));
    let change = TopicChange { remove_groups: vec!["default".into()], history: Some(NEVER), ..logs.clone() };
    assert_eq!(world.ask(client, Operation::SetTopic(change)), Ok(()));
    logs
}

fn log_takes(world: &mut World, client: ClientId, bytes: usize) -> bool {
    let send = world.send(client, &log(), bytes);
    world.outcome(send).is_ok()
}

#[test]
fn messages_that_a_shorter_history_has_taken_count_towards_no_limit() {
    play_so_often(1, with_short_memory, |world, client| {
        let logs = create_logs(world, client);
        let set =
            |world: &mut World, change| assert_eq!(world.ask(client, Operation::SetTopic(change)), Ok(()));
        let is_taken = |world: &mut World, bytes| log_takes(world, client, bytes);
        assert!(is_taken(world, 2_000));
        world.run_for(seconds(40));
        assert!(is_taken(world, 10));
        set(world, TopicChange { history: Some(20_000), max_unread_bytes: Some(1_000), ..logs });
        assert_eq!(world.inspect(client, &log()).unwrap().first.map(|it| it.seq), Some(2));
        assert!(is_taken(world, 10), "messages that have gone still count");
    });
}

#[test]
fn a_split_for_a_change_that_comes_during_a_pass_is_measured() {
    play_so_often(1, with_short_memory, |world, client| {
        let logs = create_logs(world, client);
        let set =
            |world: &mut World, change| assert_eq!(world.ask(client, Operation::SetTopic(change)), Ok(()));
        add_many_channels_to(world, client, "logs", "before");
        for _ in 0..300 {
            world.run_for(Duration::from_millis(100));
            assert!(log_takes(world, client, 1_000));
        }
        // Stamps are split at multiples of a quarter of the history. Under the first one, that is about 2 s ago.
        let now = (EPOCH + world.now()).as_millis() as u64;
        let quarter = (60_000..).step_by(250).find(|span| (1_000..3_000).contains(&(now % span))).unwrap();
        let earlier = begin_change(world, client, "logs", 4 * quarter);
        world.run_for(Duration::from_millis(100));
        assert!(!world.has_ended(earlier));
        set(world, TopicChange { history: Some(16_000), ..logs.clone() });
        set(world, TopicChange { history: Some(NEVER), ..logs.clone() });
        let held = 301 - world.inspect(client, &log()).unwrap().first.unwrap().seq;
        set(world, TopicChange { max_unread_bytes: Some(1_100 * held), ..logs });
        assert!(log_takes(world, client, 10), "messages that have gone still count");
    });
}

#[test]
fn a_channel_that_is_split_twice_counts_exactly_what_it_still_holds() {
    play_so_often(3, with_short_memory, |world, client| {
        let logs = create_logs(world, client);
        let set =
            |world: &mut World, change| assert_eq!(world.ask(client, Operation::SetTopic(change)), Ok(()));
        let is_taken = |world: &mut World, bytes| log_takes(world, client, bytes);
        let limit = |bytes| TopicChange { max_unread_bytes: Some(bytes), ..logs.clone() };
        for (count, bytes, pause) in [(300, 50, 30), (1, 4_000, 10), (1, 2_000, 0)] {
            (0..count).for_each(|_| assert!(is_taken(world, bytes)));
            world.run_for(seconds(pause));
        }

        // Each message is stored with some 20 to 100 bytes more than its body.
        set(world, TopicChange { history: Some(20_000), ..limit(6_000) });
        assert!(!is_taken(world, 10), "messages that are held do not count");
        set(world, limit(6_200));
        assert!(is_taken(world, 10), "messages that have gone still count");

        world.run_for(seconds(12));
        set(world, limit(2_000));
        assert!(!is_taken(world, 10), "messages that are held do not count");
        set(world, limit(2_200));
        assert!(is_taken(world, 10), "messages that have gone still count");
    });
}

#[test]
fn messages_that_a_shorter_history_has_taken_count_towards_no_later_limit() {
    play_so_often(1, with_short_memory, |world, client| {
        let logs = create_logs(world, client);
        let set =
            |world: &mut World, change| assert_eq!(world.ask(client, Operation::SetTopic(change)), Ok(()));
        let is_taken = |world: &mut World, bytes| log_takes(world, client, bytes);
        assert!(is_taken(world, 2_000));
        world.run_for(seconds(40));
        assert!(is_taken(world, 10));
        set(world, TopicChange { history: Some(20_000), ..logs.clone() });
        set(world, TopicChange { max_unread_bytes: Some(1_000), ..logs });
        assert_eq!(world.inspect(client, &log()).unwrap().first.map(|it| it.seq), Some(2));
        assert!(is_taken(world, 10), "messages that have gone still count");
    });
}

#[test]
fn a_split_of_very_many_messages_is_counted_exactly_once_the_last_group_has_gone() {
    play_so_often(1, with_short_memory, |world, client| {
        let set =
            |world: &mut World, change| assert_eq!(world.ask(client, Operation::SetTopic(change)), Ok(()));
        let topic = TopicChange { name: "default".into(), ..TopicChange::default() };
        let limit = |bytes| TopicChange { max_unread_bytes: Some(bytes), ..topic.clone() };
        let is_taken = |world: &mut World, bytes| {
            let send = world.send(client, &chat(), bytes);
            world.outcome(send).is_ok()
        };
        set_history(world, client, NEVER);
        // These take two jobs to measure.
        for _ in 0..90 {
            for send in Vec::from_iter((0..100).map(|_| world.send(client, &chat(), 1))) {
                world.outcome(send).unwrap();
            }
        }
        world.run_for(seconds(40));
        assert!(is_taken(world, 2_000));
        set_history(world, client, 20_000);
        set(world, TopicChange { remove_groups: vec!["default".into()], ..limit(2_000) });
        assert!(!is_taken(world, 10), "messages that are held do not count");
        set(world, limit(2_100));
        assert!(is_taken(world, 10), "messages that have gone still count");
    });
}
