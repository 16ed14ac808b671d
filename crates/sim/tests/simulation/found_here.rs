//! What seeds have found, as scripts: a seed goes another way whenever the code's timing changes.

use std::time::Duration;

use runnel_client::Code;
use runnel_client::protocol::{Operation, Suspension};
use runnel_proto::ShardId;
use runnel_sim::{ClientId, Setup, Subject, World};

use crate::cast::*;

#[test]
fn the_leader_is_wiped_just_after_it_has_rebuilt_another_replica_and_the_others_lose_power() {
    play(3, |world, _| {
        assert!(world.wipe(C));
        world.start(C);
        world.await_whole();

        // No entry follows C's promotion to say that it was committed.
        world.cut_power(B);
        world.cut_power(C);
        assert!(world.wipe(A));
        world.heal();
        world.await_whole();
    });
}

#[test]
fn an_idle_holder_finds_out_that_every_node_has_lost_power() {
    play(3, |world, holder| {
        let hold = world.attached(holder);
        [A, B, C].into_iter().for_each(|node| world.cut_power(node));
        world.heal();

        let sender = world.add_client();
        let message = world.sent(sender);
        world.await_message(hold, message);
    });
}

#[test]
fn replicas_agree_on_a_name_that_was_suspended_without_a_holder() {
    let setup = |seed| {
        let mut setup = Setup::plain(3, seed);
        setup.config.checkpoint_age = seconds(1);
        setup
    };
    play_on(setup, |world, client| {
        let suspend =
            world.call(client, &chat(), None, |chat| Operation::Suspend(chat, Suspension::For(seconds(1))));
        world.outcome(suspend).unwrap();
        world.run_for(seconds(2));
        world.last(client);
        world.run_for(seconds(2));

        // The record is vacant by now, so C is rebuilt without it, while A and B still have it.
        assert!(world.wipe(C));
        world.heal();
        world.await_whole();
        world.sent(client);
        world.run_for(seconds(10));
    });
}

#[test]
fn two_nodes_start_without_the_third_and_one_of_their_clocks_is_behind() {
    play(3, |world, client| {
        world.sent(client);
        world.step_clock(A, -HOUR_MS);
        [A, B, C].into_iter().for_each(|node| world.cut_power(node));
        world.run_for(seconds(5));
        [A, B].into_iter().for_each(|node| world.start(node));
        world.run_for(seconds(1));
        [A, B].into_iter().for_each(|node| world.vouch(node));
        world.run_for(seconds(2));

        // They would count from five seconds ago, and jump when C came.
        assert!(world.is_waiting(A) && world.is_waiting(B));
        world.start(C);
        world.await_whole();
    });
}

#[test]
fn two_leaders_with_a_backlog_each_still_follow_each_other() {
    let setup = |seed| {
        let mut setup = Setup { shards: 2, ..Setup::plain(2, seed) };
        setup.config.backlog_bytes = 4_000;
        setup
    };
    play_on(setup, |world, client| {
        let channels: Vec<Subject> =
            (0..16).map(|number| Subject::new("default", &format!("c{number}"))).collect();
        for channel in &channels {
            world.inspect(client, channel).unwrap();
        }
        world.isolate(A);
        channels.iter().for_each(|channel| _ = world.send(client, channel, 10_000));
        world.run_for(Duration::from_millis(300));
        world.heal();
        world.run_for(seconds(3));
        world.sent(client);
    });
}

#[test]
fn an_operator_is_served_while_messages_overload_the_leader_of_the_control_group() {
    let setup = |seed| {
        let mut setup = Setup::plain(3, seed);
        setup.config.backlog_bytes = 4_000;
        setup
    };
    play_on(setup, |world, client| {
        let set_heal_after = |world: &mut World, operator| {
            let call = world.administer(operator, Operation::SetHealAfter(seconds(60)));
            world.outcome(call).unwrap();
        };
        set_heal_after(world, client);
        world.sent(client);
        let leader = world.leader(ShardId::CONTROL).unwrap();
        world.hang_disk(leader);
        world.send(client, &chat(), 100_000);
        world.run_for(Duration::from_millis(150));

        // The first operator has a session already, and the second must be given one.
        let newcomer = world.add_client();
        set_heal_after(world, client);
        set_heal_after(world, newcomer);
        assert_eq!(world.leader(ShardId::CONTROL), Some(leader), "the calls waited for another leader");
    });
}

/// Every monotonic clock runs at so many hundredths of the true rate.
fn with_rate(hundredths: u64) -> impl Fn(u64) -> Setup {
    move |seed| Setup { rate: hundredths * 10_000..hundredths * 10_000 + 1, ..Setup::plain(3, seed) }
}

/// Suspends the channel, heals, and requires that a message waits for the whole of the suspension.
fn assert_suspension_lasts(world: &mut World, client: ClientId) {
    const SPAN: Duration = seconds(8);
    let (message, asked) = (world.sent(client), world.now());
    let suspend = world.call(client, &chat(), None, |chat| Operation::Suspend(chat, Suspension::For(SPAN)));
    world.outcome(suspend).unwrap();
    world.heal();
    let hold = world.attached(client);
    world.await_message(hold, message);
    assert!(world.now() >= asked + SPAN, "it lasted {:?}", world.now() - asked);
}

#[test]
fn a_node_with_a_slow_monotonic_clock_is_paused_while_no_two_clocks_agree() {
    for (wrong, step) in [(A, -HOUR_MS), (B, -HOUR_MS), (B, -600), (B, 600), (A, 600)] {
        play_on(with_rate(91), |world, client| {
            world.kill(C);
            world.step_clock(wrong, step);
            world.run_for(seconds(1));
            [A, B].into_iter().for_each(|node| world.pause(node));
            world.run_for(seconds(12));
            [A, B].into_iter().for_each(|node| world.unpause(node));
            assert_suspension_lasts(world, client);
        });
    }
}

#[test]
fn nothing_says_which_of_two_clocks_is_right() {
    play(3, |world, client| {
        world.kill(C);
        [A, B].into_iter().for_each(|node| world.pause(node));
        world.step_clock(A, -350);
        world.run_for(seconds(12));
        [A, B].into_iter().for_each(|node| world.unpause(node));
        assert_suspension_lasts(world, client);
    });
}

#[test]
fn a_suspend_waits_at_a_paused_leader() {
    let script = |world: &mut World, client| {
        world.sent(client);
        [A, B, C].into_iter().for_each(|node| world.pause(node));
        world.run_for(Duration::from_millis(4_900));
        let suspension = Suspension::For(seconds(5));
        let suspend = world.call(client, &chat(), None, |chat| Operation::Suspend(chat, suspension));
        world.run_for(Duration::from_millis(10));
        world.heal();
        world.outcome(suspend).unwrap();
    };
    [91, 100, 109].into_iter().for_each(|rate| play_on(with_rate(rate), script));
}

#[test]
fn one_node_is_away_and_another_has_a_wrong_clock_while_monotonic_clocks_are_slow() {
    play_on(with_rate(91), |world, client| {
        world.kill(C);
        world.step_clock(B, -HOUR_MS);
        world.run_for(seconds(12));
        assert_suspension_lasts(world, client);
    });
}

#[test]
fn a_clock_steps_half_a_second_ahead_while_its_node_is_paused_and_cut_off() {
    play(3, |world, client| {
        world.kill(C);
        world.isolate(A);
        world.pause(A);
        world.step_clock(A, 500);
        world.run_for(seconds(8));
        world.unpause(A);
        world.run_for(seconds(5));
        world.mend(A, B);
        world.mend(B, A);
        assert_suspension_lasts(world, client);
    });
}

#[test]
fn monotonic_clocks_are_fast() {
    play_on(with_rate(109), |world, client| {
        world.run_for(seconds(12));
        assert_suspension_lasts(world, client);
    });
}

#[test]
fn a_followers_disk_hangs_while_it_is_nearly_full() {
    play(3, |world, client| {
        [B, C].into_iter().for_each(|node| world.fill_disk(node, Some(32 << 10)));
        let is_refused = |world: &mut World| {
            world.run_for(Duration::from_millis(100));
            let send = world.send(client, &chat(), 10);
            world.outcome(send).is_err_and(|failure| failure.code() == Code::DiskFull)
        };
        assert!((0..50).any(|_| is_refused(world)));
        world.hang_disk(C);
        [B, C].into_iter().for_each(|node| world.fill_disk(node, None));
        assert!((0..100).any(|_| !is_refused(world)), "sends are refused for good");
    });
}

#[test]
fn a_node_returns_to_its_peers_while_clients_still_cannot_reach_it() {
    play(3, |world, first| {
        let clients = [first, world.add_client(), world.add_client(), world.add_client()];
        world.cut_power(A);
        for client in clients {
            world.sent(client);
            world.stall_requests(client, A);
            world.block_relays(client, A);
        }
        world.start(A);
        world.run_for(seconds(20));
        assert_ne!(world.leader(SHARD), Some(A));
        world.sent(first);

        clients.into_iter().for_each(|client| world.unstall(client));
        world.run_until("A leads again", seconds(10), |world| world.leader(SHARD) == Some(A));
    });
}

#[test]
fn a_follower_needs_entries_that_the_leader_has_carried_forward_and_not_yet_written() {
    let setup = |seed| {
        let mut setup = Setup::plain(3, seed);
        setup.config.checkpoint_bytes = 64 << 10;
        // A place in a segment that does not exist yet would pass for one that has been reclaimed.
        setup.options.segment_bytes = 16 << 20;
        setup
    };
    play_on(setup, |world, client| {
        let carried = |world: &World| world.status(A).unwrap().counters["entries_carried"];
        world.sent(client);
        world.cut(B, A);
        world.cut(A, C);
        // More than a leader keeps in memory for a follower that lags.
        let sends = [(); 3].map(|()| world.send(client, &chat(), 800 << 10));
        world.run_for(Duration::from_millis(100));
        // Each of these sets off a checkpoint, and the second of those finds the entries stuck.
        world.send(client, &chat(), 64 << 10);
        world.run_for(Duration::from_millis(50));
        let before = carried(world);
        world.hang_disk(A);
        world.send(client, &chat(), 64 << 10);
        world.run_until("A carries them forward", seconds(1), |world| carried(world) > before);

        // They are durable where they lay, so A applies them and keeps only their new place.
        world.mend(B, A);
        sends.into_iter().for_each(|send| _ = world.outcome(send).unwrap());
        world.mend(A, C);
        world.run_for(Duration::from_millis(600));
        assert_eq!(world.leader(SHARD), Some(A));
    });
}

#[test]
fn a_hold_outlasts_the_election_of_a_node_that_has_not_heard_of_its_topic() {
    play_on(
        |seed| Setup { shards: 4, ..Setup::plain(4, seed) },
        |world, client| {
            // D has no seat, so it hears of topics only from other nodes.
            world.withhold_descriptions(D);
            let topic = runnel_client::TopicChange { name: "late".into(), ..Default::default() };
            // It is not answered while D, which leads a shard, has not heard of it.
            world.administer(client, Operation::CreateTopic(topic));
            world.run_for(seconds(1));
            let mut subjects = (0..).map(|number| Subject::new("late", &format!("chat-{number}")));
            let is_next_on_d = |subject: &Subject| {
                let shard = world.cluster().shard_of(b"late", subject.channel.as_bytes()).unwrap();
                world.cluster().shard(shard).unwrap().nodes[..2] == [C.0, D.0]
            };
            let subject = subjects.find(is_next_on_d).unwrap();
            let (attach, hold) = world.attach(client, &subject, GROUP);
            world.outcome(attach).unwrap();

            world.kill(C);
            let send = world.send(client, &subject, 10);
            let Ok(runnel_client::Reply::Sent(position)) = world.outcome(send) else {
                panic!("the send failed")
            };
            world.await_message(hold, position);
        },
    );
}

#[test]
fn the_history_shows_a_group_that_is_removed_and_added_again_in_one_turn_of_the_control_group() {
    play(3, |world, client| {
        let change = |add_groups, remove_groups| {
            let name = "default".into();
            Operation::SetTopic(runnel_client::TopicChange {
                name,
                add_groups,
                remove_groups,
                ..Default::default()
            })
        };
        let hold = world.attached(client);
        let message = world.sent(client);
        world.committed(hold, message);

        // Every node is paused while both changes arrive, so they share one entry.
        [A, B, C].into_iter().for_each(|node| world.pause(node));
        let changes = [change(vec![], vec![GROUP.into()]), change(vec![GROUP.into()], vec![])];
        let calls = changes.map(|change| world.administer(client, change));
        world.run_for(Duration::from_millis(20));
        world.heal();
        calls.into_iter().for_each(|call| _ = world.outcome(call).unwrap());

        // The new group starts at the oldest message. The judge must not take that for a lost commit.
        let hold = world.attached(client);
        world.await_message(hold, message);
    });
}
