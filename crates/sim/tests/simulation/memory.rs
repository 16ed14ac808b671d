//! Small calls that take much memory, or many lookups. A node keeps to its memory whatever is in its log, and others' calls go on.

use std::time::Duration;

use runnel_client::protocol::Operation;
use runnel_client::{Code, NodeId, TopicChange};
use runnel_proto::wire::{Append, Follow, Payer, Producer};
use runnel_sim::{ClientId, Subject, Terms, Ticket, World};

use crate::cast::*;

/// No history is kept of this topic, so it takes any kind of call.
const TOPIC: &str = "feeds";
const MEMORY: u64 = 2 << 20;
const MILLISECOND: Duration = Duration::from_millis(1);

fn play_with(memory_bytes: u64, script: impl Fn(&mut World, ClientId)) {
    let setup = |seed| {
        let mut setup = with_short_memory(seed);
        setup.config.checkpoint_age = seconds(2);
        (setup.config.memory_bytes, setup.config.cache_bytes) = (memory_bytes, memory_bytes / 32);
        setup
    };
    play_so_often(1, setup, |world, client| {
        world.set_deadline(client, seconds(120));
        let topic = TopicChange { name: TOPIC.into(), ..TopicChange::default() };
        assert_eq!(world.ask(client, Operation::CreateTopic(topic)), Ok(()));
        script(world, client);
    });
}

fn add_groups(world: &mut World, client: ClientId) -> Ticket {
    let add_groups = (0..31).map(|number| format!("g{number}")).collect();
    let change = TopicChange { name: TOPIC.into(), add_groups, ..TopicChange::default() };
    world.administer(client, Operation::SetTopic(change))
}

fn channels(count: usize, name_bytes: usize) -> Vec<Subject> {
    (0..count).map(|number| Subject::new(TOPIC, &format!("{number:0name_bytes$}"))).collect()
}

/// Sends ten at a time, so that no entry is large. `watch` is called after each millisecond.
fn send_to_each(world: &mut World, client: ClientId, channels: &[Subject], mut watch: impl FnMut(&World)) {
    for channels in channels.chunks(10) {
        let sends = Vec::from_iter(channels.iter().map(|channel| world.send(client, channel, 2)));
        while !sends.iter().all(|&send| world.has_ended(send)) {
            world.run_for(MILLISECOND);
            watch(world);
        }
        sends.into_iter().for_each(|send| _ = world.outcome(send).unwrap());
    }
}

fn watch_for(world: &mut World, span: Duration, mut watch: impl FnMut(&World)) {
    for _ in 0..span.as_millis() / 5 {
        world.run_for(5 * MILLISECOND);
        watch(world);
    }
}

/// Fails if one checkpoint adds more to a node's index than the node has for unsaved changes, since it had all that in memory.
fn small_checkpoints(world: &World, node: NodeId, memory_bytes: u64) -> impl FnMut(&World) + use<> {
    let mut before = world.index_bytes(node).unwrap();
    move |world| {
        let Some(bytes) = world.index_bytes(node) else { return };
        let growth = bytes.saturating_sub(std::mem::replace(&mut before, bytes));
        assert!(growth < memory_bytes / 4, "one checkpoint has written {growth} bytes");
    }
}

/// Each of these channels gets a record of about 4 KiB, which then leaves the nodes' memory.
fn channels_with_many_producers(world: &mut World, client: ClientId, count: usize) -> Vec<Subject> {
    let channels = channels(count, 4);
    for channel in &channels {
        let appends = Vec::from_iter((0..72).map(|number| {
            let producer = Some(Producer { id: format!("{number}").into(), ..Producer::default() });
            let append = Box::new(Append { producer, ..Append::default() });
            world.call(client, channel, None, |channel| Operation::Append(channel, append))
        }));
        appends.into_iter().for_each(|append| _ = world.outcome(append).unwrap());
    }
    world.node_ids().into_iter().for_each(|node| await_eviction(world, node));
    channels
}

fn assert_small_tables(world: &World, node: NodeId) {
    let bytes = if world.status(node).is_some() { world.counter(node, "cached_bytes") } else { 0 };
    assert!(bytes < MEMORY / 2, "node {node}'s tables have {bytes} bytes");
}

fn has_caught_up(world: &World, node: NodeId) -> bool {
    let applied =
        |node| Some(world.status(node)?.replicas.iter().find(|it| it.shard == SHARD.0)?.applied_index);
    applied(node) >= applied(A)
}

/// Has C log the sends without applying any, and then start again.
fn replay_sends(world: &mut World, client: ClientId, channels: &[Subject], mut watch: impl FnMut(&World)) {
    world.hang_reads(C);
    send_to_each(world, client, channels, |_| {});
    world.kill(C);
    world.release_reads(C);
    world.start(C);
    watch_for(world, seconds(15), &mut watch);
    assert!(has_caught_up(world, C));
}

#[test]
fn sends_to_a_topic_with_many_groups_are_saved_in_small_checkpoints() {
    play_with(MEMORY, |world, client| {
        let change = add_groups(world, client);
        world.outcome(change).unwrap();
        let mut watch = small_checkpoints(world, A, MEMORY);
        send_to_each(world, client, &channels(300, 255), &mut watch);
        watch_for(world, seconds(3), watch);
    });
}

#[test]
fn a_replay_takes_checkpoints_on_its_way() {
    play_with(MEMORY, |world, client| {
        let change = add_groups(world, client);
        world.outcome(change).unwrap();
        let watch = small_checkpoints(world, C, MEMORY);
        replay_sends(world, client, &channels(300, 255), watch);
    });
}

#[test]
fn a_recount_for_many_new_groups_is_saved_in_small_checkpoints() {
    play_with(4 * MEMORY, |world, client| {
        send_to_each(world, client, &channels(3_000, 80), |_| {});
        await_eviction(world, A);
        let watch = small_checkpoints(world, A, 4 * MEMORY);
        let change = add_groups(world, client);
        watch_for(world, seconds(15), watch);
        world.outcome(change).unwrap();
        assert!(world.index_bytes(A).unwrap() > 3_000 * 32 * 80, "the recount has not ended");
    });
}

#[test]
fn a_replay_loads_large_records_a_few_at_a_time() {
    play_with(MEMORY, |world, client| {
        let channels = channels_with_many_producers(world, client, 400);
        replay_sends(world, client, &channels, |world| assert_small_tables(world, C));
    });
}

#[test]
fn inspects_follows_and_holds_of_large_records_keep_to_the_memory() {
    play_with(2 * MEMORY, |world, client| {
        let channels = channels_with_many_producers(world, client, 800);
        let follow = Follow { wait: 5_000, ..Follow::default() };
        for kind in 0..3 {
            let calls = Vec::from_iter(channels.iter().map(|channel| match kind {
                0 => world.call(client, channel, None, Operation::Inspect),
                1 => world.call(client, channel, None, |channel| Operation::Follow(channel, follow)),
                _ => world.attach(client, channel, GROUP).0,
            }));
            watch_for(world, seconds(10), |world| {
                // The attaches share entries, and each entry's records are in memory together.
                if kind < 2 {
                    assert!(world.counter(A, "cached_bytes") < MEMORY * 5 / 4);
                }
            });
            let served = calls.into_iter().filter(|&call| world.outcome(call).is_ok()).count();
            assert!(served > if kind == 0 { 799 } else { 100 }, "only {served} calls were served");
        }
        assert!((100..400).contains(&world.counter(A, "holds")));
        world.attached(client);
        assert!(world.losses_told(client).iter().all(|&code| code == Code::LimitReached));
    });
}

#[test]
fn a_channel_whose_hold_has_not_fitted_in_memory_is_lent() {
    play_with(MEMORY, |world, client| {
        let large = channels_with_many_producers(world, client, 1).remove(0);
        let (names, mut holds) = (channels(2_000, 255), Vec::new());
        let attach = |channel| {
            let (attach, hold) = world.attach(client, channel, GROUP);
            world.outcome(attach).ok().map(|_| hold)
        };
        holds.extend(names.iter().map_while(attach));
        for hold in holds.into_iter().take(20) {
            let detach = world.detach(hold);
            world.outcome(detach).unwrap();
        }
        let member = world.add_client();
        let worker = world.join_pool(member, Terms::new(TOPIC, GROUP));
        world.run_for(seconds(1));
        let (send, (attach, _)) = (world.send(client, &large, 2), world.attach(client, &large, GROUP));
        [send, attach].into_iter().for_each(|call| _ = world.outcome(call).unwrap());
        world.run_until("it is lent", seconds(10), |world| !world.worker(worker).loans.is_empty());
        assert_eq!(world.losses_told(client), [Code::LimitReached]);
        world.leave_pool(worker);
    });
}

#[test]
fn the_hold_of_a_large_record_comes_back_to_a_node_that_is_nearly_full() {
    play_with(MEMORY, |world, client| {
        let large = channels_with_many_producers(world, client, 1).remove(0);
        let latecomer = world.add_client();
        let (attach, _) = world.attach(latecomer, &large, GROUP);
        world.outcome(attach).unwrap();
        let is_held = |channel: &&Subject| {
            let (attach, _) = world.attach(client, channel, GROUP);
            world.outcome(attach).is_ok()
        };
        let ordinary = channels(2_000, 255).iter().take_while(is_held).count() as u64;
        let holds = |world: &World| world.counter(B, "holds") + world.counter(C, "holds");
        [B, C].into_iter().for_each(|node| world.stall_requests(latecomer, node));
        world.kill(A);
        world.run_until("the others are back", seconds(10), |world| holds(world) == ordinary);
        world.unstall(latecomer);
        world.run_for(seconds(10));
        assert_eq!((holds(world), world.losses_told(latecomer).len()), (ordinary + 1, 0));
    });
}

#[test]
fn the_holds_of_many_groups_pay_for_their_record_once() {
    play_with(MEMORY, |world, client| {
        let change = add_groups(world, client);
        world.outcome(change).unwrap();
        for channel in channels_with_many_producers(world, client, 20) {
            for group in 0..31 {
                let (attach, _) = world.attach(client, &channel, &format!("g{group}"));
                world.outcome(attach).unwrap();
            }
        }
        assert_eq!(world.counter(A, "holds"), 20 * 31);
    });
}

#[test]
fn a_follow_on_a_subject_s_behalf_takes_only_that_subject_s_memory() {
    play_with(MEMORY, |world, client| {
        let follow_as = |world: &mut World, subject: u64, channel: &Subject| {
            let payer = Payer { subject, ..Payer::default() };
            let follow = Follow { wait: 5_000, await_creation: true, ..Follow::default() };
            let call =
                world.call(client, channel, None, |it| Operation::Follow(it.on_behalf_of(&payer), follow));
            world.run_for(2 * MILLISECOND);
            call
        };
        let calls = Vec::from_iter(channels(1_000, 255).iter().map(|it| follow_as(world, 1, it)));
        let modest = follow_as(world, 2, &Subject::new(TOPIC, "modest"));
        assert_eq!(world.outcome(calls[999]).err().map(|it| it.code()), Some(Code::Overloaded));
        assert_ne!(world.outcome(modest).err().map(|it| it.code()), Some(Code::Overloaded));
    });
}

#[test]
fn follows_of_large_records_leave_room_for_ordinary_ones() {
    play_with(MEMORY, |world, client| {
        let follow = |world: &mut World, channel: &Subject, await_creation| {
            let follow = Follow { wait: 5_000, await_creation, ..Follow::default() };
            let call = world.call(client, channel, None, |it| Operation::Follow(it, follow));
            world.run_for(10 * MILLISECOND);
            call
        };
        let large = channels_with_many_producers(world, client, 120);
        let calls = Vec::from_iter(large.iter().map(|channel| follow(world, channel, false)));
        let ordinary = follow(world, &Subject::new(TOPIC, "ordinary"), true);
        assert_eq!(world.outcome(calls[119]).err().map(|it| it.code()), Some(Code::Overloaded));
        assert_ne!(world.outcome(ordinary).err().map(|it| it.code()), Some(Code::Overloaded));
    });
}

#[test]
fn holds_are_refused_at_the_memory_s_bound_and_give_it_back_when_they_end() {
    play_with(MEMORY, |world, client| {
        let mut counts = Vec::new();
        for _ in 0..2 {
            let mut holds = Vec::new();
            let refusal = channels(2_000, 255).iter().find_map(|channel| {
                let (attach, hold) = world.attach(client, channel, GROUP);
                world.outcome(attach).map(|_| holds.push(hold)).err()
            });
            assert_eq!(refusal.map(|it| it.code()), Some(Code::LimitReached));
            counts.push(holds.len());
            for hold in holds {
                let detach = world.detach(hold);
                world.outcome(detach).unwrap();
            }
        }
        assert!(counts[0] > 500 && counts[0] == counts[1], "{counts:?} holds were granted");
    });
}

#[test]
fn a_burst_of_lookups_on_slow_disks_delays_another_client_little_and_moves_no_leader() {
    play_with(128 << 20, |world, client| {
        let (bystander, term_before) = (world.add_client(), term(world, A));
        world.sent(bystander);
        world.node_ids().into_iter().for_each(|node| world.slow_disk(node, Some(100 * MILLISECOND)));
        let mut sends = Vec::new();
        for burst in channels(12_000, 5).chunks(400) {
            sends.extend(burst.iter().map(|channel| world.send(client, channel, 2)));
            world.run_for(100 * MILLISECOND);
        }
        let began = world.now();
        let send = world.send(bystander, &Subject::new(TOPIC, "dormant"), 2);
        world.outcome(send).unwrap();
        assert!(world.now() - began < seconds(2), "it has waited for {:?}", world.now() - began);
        assert!(!sends.iter().all(|&send| world.has_ended(send)), "the burst was over");
        assert_eq!(term(world, A), term_before);
    });
}

/// How long a send to a channel that is not in memory takes.
fn time_a_send(world: &mut World, client: ClientId) -> Duration {
    let began = world.now();
    let send = world.send(client, &Subject::new(TOPIC, "dormant"), 2);
    world.outcome(send).unwrap();
    world.now() - began
}

fn hold_each(world: &mut World, client: ClientId, channels: &[Subject]) {
    for channels in channels.chunks(500) {
        let attaches = Vec::from_iter(channels.iter().map(|it| world.attach(client, it, GROUP).0));
        attaches.into_iter().for_each(|attach| _ = world.outcome(attach).unwrap());
    }
}

fn send_at_once(world: &mut World, client: ClientId, channels: &[Subject]) {
    let sends = Vec::from_iter(channels.iter().map(|channel| world.send(client, channel, 2)));
    sends.into_iter().for_each(|send| _ = world.outcome(send).unwrap());
}

#[test]
fn a_follower_keeps_the_records_that_its_backlog_needs() {
    play_with(1 << 30, |world, client| {
        let channels = channels(7_000, 5);
        let (new, known) = channels.split_at(5_000);
        send_at_once(world, client, known);
        world.run_until("C has applied the sends", seconds(10), |world| has_caught_up(world, C));
        let before = world.counter(C, "loads");
        world.hang_reads(C);
        send_at_once(world, client, new);
        send_at_once(world, client, known);
        world.run_for(seconds(8));
        world.release_reads(C);
        world.run_until("C has caught up", seconds(10), |world| has_caught_up(world, C));
        assert_eq!(world.counter(C, "loads") - before, new.len() as u64);
    });
}

/// A known issue: attaches are not rationed until the disk's pace is known, and by then the burst is in the log.
#[test]
#[should_panic(expected = "the bystander has waited for")]
fn a_burst_of_attaches_on_slow_disks_delays_another_client_little() {
    play_with(128 << 20, |world, client| {
        let bystander = world.add_client();
        world.sent(bystander);
        world.node_ids().into_iter().for_each(|node| world.slow_lookups(node, 100 * MILLISECOND));
        channels(4_000, 5).iter().for_each(|channel| _ = world.attach(client, channel, GROUP));
        world.run_for(500 * MILLISECOND);
        let wait = time_a_send(world, bystander);
        assert!(wait < seconds(2), "the bystander has waited for {wait:?}");
    });
}

/// A known issue: the leader has held records in memory, so it rations nothing, while its followers must look up each.
#[test]
#[should_panic(expected = "the failover has taken")]
fn a_failover_after_sends_to_many_held_channels_ends_in_time() {
    play_with(128 << 20, |world, client| {
        let channels = channels(6_000, 5);
        hold_each(world, client, &channels);
        for follower in [B, C] {
            await_eviction(world, follower);
            world.slow_lookups(follower, 200 * MILLISECOND);
        }
        send_at_once(world, client, &channels);
        world.kill(A);
        let bystander = world.add_client();
        world.set_deadline(bystander, seconds(120));
        let wait = time_a_send(world, bystander);
        assert!(wait < seconds(10), "the failover has taken {wait:?}");
    });
}
