//! Holds that have news come back first after a failover, however many idle ones are ahead of them.

use std::time::Duration;

use runnel_client::protocol::{Operation, Suspension};
use runnel_client::{Code, NodeId, Reply, ShardId};
use runnel_model::config::Config;
use runnel_sim::{ClientId, HoldId, Setup, Subject, Terms, World};

use crate::cast::*;

/// The background reaches the hold on [`chat`] only after this many others, one a second.
const IDLE_HOLDS: u64 = 12;
/// Several round trips and the new leader's fence, but less than the wait for one idle hold.
const PROMPTLY: Duration = Duration::from_millis(900);

/// Plays a script with a client that has many idle holds, and then the hold on [`chat`].
fn play_crowded(config: Config, script: impl Fn(&mut World, ClientId, HoldId)) {
    let config = Config { recent_bytes: 0, invitation_batch: 1, invitation_interval: seconds(1), ..config };
    play_on(
        |seed| Setup { config: config.clone(), ..Setup::plain(3, seed) },
        |world, client| {
            for number in 0..IDLE_HOLDS {
                let (attach, _) =
                    world.attach(client, &Subject::new("default", &format!("idle-{number}")), GROUP);
                world.outcome(attach).unwrap();
            }
            let hold = world.attached(client);
            script(world, client, hold);
        },
    );
}

/// Kills A, and returns its successor.
fn fail_over(world: &mut World) -> NodeId {
    world.kill(A);
    world.run_until("another node leads", seconds(5), |world| {
        world.leader(SHARD).is_some_and(|node| node != A)
    });
    world.leader(SHARD).unwrap()
}

fn await_messages(world: &mut World, hold: HoldId, count: usize, within: Duration) {
    world.run_until("the holder has its messages", within, |world| world.hold(hold).taken.len() == count);
}

#[test]
fn idle_holds_come_back_at_the_leader_s_pace() {
    play_crowded(Config::default(), |world, client, _| {
        world.break_connection(client, A);
        world.run_for(seconds(3));
        assert!((2..=4).contains(&world.counter(A, "holds")));
        assert!(world.inspect(client, &chat()).unwrap().groups[0].holder.is_some());
        world.run_for(seconds(IDLE_HOLDS));
        assert_eq!(world.counter(A, "holds"), IDLE_HOLDS + 1);
    });
}

#[test]
fn a_new_leader_s_inspect_waits_for_the_holder_and_gives_up_on_one_that_is_gone() {
    for comes_back in [true, false] {
        play(3, |world, client| {
            let operator = world.add_client();
            world.attached(client);
            world.sent(operator);
            world.freeze(client);
            fail_over(world);
            let inspect = world.call(operator, &chat(), None, Operation::Inspect);
            world.run_for(seconds(1));
            if comes_back {
                world.thaw(client);
            }
            let Ok(Reply::Channel(info)) = world.outcome(inspect) else { panic!("an inspect has failed") };
            assert_eq!(info.groups[0].holder.is_some(), comes_back);
            world.thaw(client);
        });
    }
}

#[test]
fn a_new_message_does_not_wait_for_the_idle_holds() {
    play_crowded(Config::default(), |world, client, hold| {
        fail_over(world);
        world.run_for(seconds(1));
        world.sent(client);
        await_messages(world, hold, 1, PROMPTLY);
    });
}

#[test]
fn nor_does_a_message_that_the_old_leader_failed_to_deliver() {
    play_crowded(Config::default(), |world, client, hold| {
        world.stall_answers(client, A);
        let sender = world.add_client();
        world.sent(sender);
        fail_over(world);
        await_messages(world, hold, 1, PROMPTLY);
    });
}

#[test]
fn nor_does_one_whose_channel_the_new_leader_has_only_in_its_index() {
    let config = Config { cache_age: seconds(1), checkpoint_age: seconds(1), ..Config::default() };
    play_crowded(config, |world, client, hold| {
        let suspend = world
            .call(client, &chat(), None, |channel| Operation::Suspend(channel, Suspension::For(seconds(10))));
        world.outcome(suspend).unwrap();
        let resumes_at = world.now() + seconds(10);
        world.sent(client);
        world.run_for(seconds(8));
        assert_eq!(world.counter(B, "cached_channels") + world.counter(C, "cached_channels"), 0);
        fail_over(world);
        await_messages(world, hold, 1, resumes_at + PROMPTLY - world.now());
    });
}

#[test]
fn nor_does_one_that_was_lost_with_a_connection() {
    play_crowded(Config::default(), |world, client, hold| {
        let sender = world.add_client();
        // The leader looks through its channels only when the first client returns, so it must note the second loss.
        for count in 1..=2 {
            world.run_for(seconds(IDLE_HOLDS + 2));
            world.stall_answers(client, A);
            world.sent(sender);
            world.run_for(Duration::from_millis(100));
            world.break_connection(client, A);
            world.unstall(client);
            await_messages(world, hold, count, PROMPTLY);
        }
    });
}

#[test]
fn a_hold_is_named_again_if_its_invitation_was_lost_with_a_connection() {
    play_crowded(Config::default(), |world, client, hold| {
        let (sender, leader) = (world.add_client(), fail_over(world));
        world.run_for(seconds(1));
        world.stall_answers(client, leader);
        world.sent(sender);
        world.break_connection(client, leader);
        world.unstall(client);
        await_messages(world, hold, 1, PROMPTLY);
    });
}

#[test]
fn a_deferred_hold_is_told_at_once_that_it_has_been_displaced() {
    play_crowded(Config::default(), |world, _, hold| {
        fail_over(world);
        let rival = world.add_client();
        world.attached(rival);
        world.run_until("the old holder is told", PROMPTLY, |world| {
            world.hold(hold).lost == Some(Code::Displaced)
        });
    });
}

#[test]
fn one_whose_news_the_old_leader_lost_is_told_in_the_background() {
    play_crowded(Config::default(), |world, client, hold| {
        world.stall_answers(client, A);
        let rival = world.add_client();
        world.attached(rival);
        fail_over(world);
        let is_told = |world: &mut World| world.hold(hold).lost == Some(Code::Displaced);
        world.run_until("the old holder is told", seconds(IDLE_HOLDS + 2), is_told);
    });
}

#[test]
fn the_background_reaches_every_hold_although_it_is_interrupted_again_and_again() {
    play_crowded(Config { invited_tokens: 0, ..Config::default() }, |world, client, hold| {
        world.stall_answers(client, A);
        let rival = world.add_client();
        world.attached(rival);
        // Each connection lasts for a third of the idle holds at least, and never for all of them.
        for _ in 0..4 {
            world.break_connection(client, A);
            world.unstall(client);
            world.run_for(seconds(IDLE_HOLDS / 3 + 1));
        }
        assert_eq!(world.hold(hold).lost, Some(Code::Displaced));
    });
}

#[test]
fn a_pool_leaves_a_channel_alone_until_its_holder_has_been_invited() {
    // The leader has no room to remember the hold's name, so the hold comes last, long after `absence`.
    play_crowded(Config { invited_tokens: 0, ..Config::default() }, |world, client, hold| {
        let (position, member) = (world.sent(client), world.add_client());
        let worker = world.join_pool(member, Terms::new("default", GROUP));
        fail_over(world);
        world.run_for(seconds(IDLE_HOLDS + 5));
        assert_eq!(world.worker(worker).loans, []);
        world.committed(hold, position);
    });
}

#[test]
fn and_does_not_take_an_offer_from_before_the_holder_came_back() {
    play_crowded(Config { invited_tokens: 0, ..Config::default() }, |world, client, hold| {
        let position = world.sent(client);
        world.freeze(client);
        fail_over(world);
        let member = world.add_client();
        let worker = world.join_pool(member, Terms::new("default", GROUP));
        world.run_for(seconds(2));
        world.freeze(member);
        world.run_for(seconds(3));
        world.thaw(client);
        world.run_for(seconds(1));
        world.thaw(member);
        world.run_for(seconds(IDLE_HOLDS + 5));
        assert_eq!(world.worker(worker).loans, []);
        world.committed(hold, position);
    });
}

#[test]
fn nor_an_offer_that_an_earlier_leader_made() {
    play_crowded(Config { invited_tokens: 0, ..Config::default() }, |world, client, hold| {
        let position = world.sent(client);
        world.freeze(client);
        world.kill(A);
        world.run_until("B leads", seconds(10), |world| world.leader(SHARD) == Some(B));
        let member = world.add_client();
        let worker = world.join_pool(member, Terms::new("default", GROUP));
        world.run_for(seconds(1));
        for node in [A, B, C] {
            world.stall_requests(member, node);
        }
        world.run_until("the channel is offered", seconds(5), |world| world.counter(B, "offers") > 0);
        world.start(A);
        world.await_whole();
        world.kill(B);
        world.run_until("another node leads", seconds(5), |world| world.leader(SHARD).is_some());
        world.thaw(client);
        world.run_for(seconds(1));
        world.unstall(member);
        world.run_for(seconds(IDLE_HOLDS + 5));
        assert_eq!(world.worker(worker).loans, []);
        world.committed(hold, position);
    });
}

#[test]
fn but_takes_it_from_a_holder_that_ignores_its_invitation() {
    play_crowded(Config { invited_tokens: 0, ..Config::default() }, |world, client, _| {
        world.sent(client);
        let member = world.add_client();
        let worker = world.join_pool(member, Terms::new("default", GROUP));
        fail_over(world);
        world.run_for(seconds(2));
        world.freeze(client);
        world.run_until("the member has a loan", seconds(5), |world| !world.worker(worker).loans.is_empty());
        world.leave_pool(worker);
    });
}

fn led_by_a(world: &World) -> usize {
    (1..=6).filter(|&shard| world.leader(ShardId(shard)) == Some(A)).count()
}

/// A has restarted, and has just got back the first of its two shards, whose holds return slowly.
fn with_a_settling() -> World {
    let config = Config { invitation_batch: 1, invitation_interval: seconds(1), ..Config::default() };
    let mut world = World::ready(Setup { config, shards: 6, ..Setup::plain(3, 1) });
    assert_eq!(led_by_a(&world), 2);
    let client = world.add_client();
    for number in 0..60 {
        let (attach, _) = world.attach(client, &Subject::new("default", &format!("idle-{number}")), GROUP);
        world.outcome(attach).unwrap();
    }
    world.kill(A);
    world.run_for(seconds(1));
    world.start(A);
    world.run_until("A leads a shard again", seconds(20), |world| led_by_a(world) == 1);
    world
}

#[test]
fn a_leader_whose_input_waits_does_not_wait_for_a_calm_node_to_settle() {
    let mut world = with_a_settling();
    [B, C].into_iter().for_each(|node| world.delay_workers(node, Duration::from_millis(15), 1.0));
    world.run_until("A leads both", seconds(2), |world| led_by_a(world) == 2);
}

#[test]
fn a_restarted_node_is_not_handed_a_shard_while_it_brings_back_the_holds_of_another() {
    let mut world = with_a_settling();
    world.run_for(seconds(3));
    assert_eq!(led_by_a(&world), 1);
    world.run_until("A leads both", seconds(20), |world| led_by_a(world) == 2);
}
