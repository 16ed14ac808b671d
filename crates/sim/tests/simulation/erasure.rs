//! Dead names leave every disk, also where no message leads to them, and status says when they can't.

use runnel_client::TopicChange;
use runnel_client::protocol::{Operation, Suspension};
use runnel_proto::wire::erasure_status::Obstacle;
use runnel_sim::{ClientId, Damage, Setup, Subject, Terms, World};

use crate::cast::*;

const NAME: &str = "alice@example.com/medical";

fn secret() -> Subject {
    Subject::new("default", NAME)
}

fn play_briefly(script: impl Fn(&mut World, ClientId)) {
    play_so_often(5, |seed| Setup::plain(3, seed), script);
}

fn disks_with_name(world: &World) -> usize {
    [A, B, C].into_iter().filter(|&node| world.disk_has(node, NAME.as_bytes())).count()
}

fn send(world: &mut World, client: ClientId, subject: &Subject) {
    let send = world.send(client, subject, 100);
    world.outcome(send).unwrap();
    world.run_for(seconds(1));
    assert_eq!(disks_with_name(world), 3);
}

fn delete(world: &mut World, client: ClientId) {
    let delete = world.call(client, &secret(), None, |channel| Operation::Delete { channel, force: true });
    world.outcome(delete).unwrap();
}

/// Has a worker die with the channel, so that a verdict names it.
fn lose_a_worker(world: &mut World, topic: &str) {
    let member = world.add_client();
    let worker = world.join_pool(member, Terms::new(topic, GROUP));
    world.run_until("the worker has its loan", seconds(5), |world| !world.worker(worker).loans.is_empty());
    world.kill_client(member);
    world.run_for(seconds(2));
}

#[test]
fn a_quiet_cluster_erases_by_itself_in_time() {
    play_briefly(|world, client| {
        assert_eq!(world.ask(client, Operation::SetEraseWithin(seconds(60))), Ok(()));
        world.sent(client);
        send(world, client, &secret());
        delete(world, client);
        for _ in 0..60 {
            world.run_for(seconds(1));
        }
        assert_eq!(disks_with_name(world), 0);
        for _ in 0..300 {
            world.run_for(seconds(1));
            assert!([A, B, C].iter().all(|&node| !world.erasure(node).unwrap().is_overdue));
        }
    });
}

#[test]
fn a_name_that_never_had_a_channel_is_erased_when_its_hold_or_its_suspension_has_ended() {
    play_briefly(|world, client| {
        let (attach, hold) = world.attach(client, &secret(), GROUP);
        world.outcome(attach).unwrap();
        world.erase(client);
        assert_eq!(disks_with_name(world), 3);
        let detach = world.detach(hold);
        world.outcome(detach).unwrap();
        world.erase(client);
        assert_eq!(disks_with_name(world), 0);

        let suspend =
            world.call(client, &secret(), None, |it| Operation::Suspend(it, Suspension::For(seconds(30))));
        world.outcome(suspend).unwrap();
        world.erase(client);
        assert_eq!(disks_with_name(world), 3);
        world.run_for(seconds(30));
        world.erase(client);
        assert_eq!(disks_with_name(world), 0);
    });
}

#[test]
fn a_name_that_a_vanished_client_held_is_erased_once_its_session_is_forgotten() {
    play_briefly(|world, client| {
        let holder = world.add_client();
        let (attach, _) = world.attach(holder, &secret(), GROUP);
        world.outcome(attach).unwrap();
        world.erase(client);
        world.kill_client(holder);
        world.run_for(Setup::plain(3, 0).config.session_age * 5 / 4);
        world.erase(client);
        assert_eq!(disks_with_name(world), 0);
    });
}

#[test]
fn a_verdict_on_a_dead_worker_goes_with_its_channel_or_its_topic() {
    play_briefly(|world, client| {
        send(world, client, &secret());
        lose_a_worker(world, "default");
        delete(world, client);
        world.erase(client);
        assert_eq!(disks_with_name(world), 0);

        let topic = TopicChange { name: "other".into(), ..TopicChange::default() };
        assert_eq!(world.ask(client, Operation::CreateTopic(topic)), Ok(()));
        send(world, client, &Subject::new("other", NAME));
        lose_a_worker(world, "other");
        assert_eq!(world.ask(client, Operation::DeleteTopic("other".into())), Ok(()));
        world.erase(client);
        assert_eq!(disks_with_name(world), 0);
    });
}

/// Has a worker die with a channel, and then lets that expire.
fn leave_a_verdict(world: &mut World, client: ClientId, subject: &Subject) {
    let send = world.send(client, subject, 100);
    world.outcome(send).unwrap();
    lose_a_worker(world, "default");
    let last = world.inspect(client, subject).unwrap().last.unwrap();
    let (attach, hold) = world.attach(client, subject, GROUP);
    world.outcome(attach).unwrap();
    world.await_message(hold, last);
    world.committed(hold, last);
    let detach = world.detach(hold);
    world.outcome(detach).unwrap();
}

#[test]
fn a_verdict_goes_when_its_channel_has_expired() {
    play_briefly(|world, client| {
        world.set_idle(client, seconds(5));
        leave_a_verdict(world, client, &secret());
        world.run_for(seconds(6));
        let began = world.now();
        world.erase(client);
        assert!(world.now() < began + seconds(10));
        assert_eq!(disks_with_name(world), 0);
    });
}

#[test]
fn the_schedule_is_kept_while_workers_die_in_channels_that_expire() {
    play_briefly(|world, client| {
        assert_eq!(world.ask(client, Operation::SetEraseWithin(seconds(20))), Ok(()));
        world.set_idle(client, seconds(3));
        world.run_for(seconds(20));
        leave_a_verdict(world, client, &secret());
        let limit = world.now() + seconds(3 + 20);
        for number in 0..25 {
            leave_a_verdict(world, client, &Subject::new("default", &format!("job-{number}")));
            assert!(world.now() < limit || disks_with_name(world) == 0);
            assert!([A, B, C].iter().all(|&node| !world.erasure(node).unwrap().is_overdue));
        }
        assert!(world.now() > limit);
    });
}

/// Sends often enough for the channel to get a handle, and deletes it.
fn stream_and_delete(world: &mut World, client: ClientId, subject: &Subject) {
    for _ in 0..4 {
        let send = world.send(client, subject, 20);
        world.outcome(send).unwrap();
    }
    let delete = world.call(client, subject, None, |channel| Operation::Delete { channel, force: true });
    world.outcome(delete).unwrap();
}

#[test]
fn the_schedule_is_kept_while_answers_are_streamed_and_deleted() {
    play_briefly(|world, client| {
        assert_eq!(world.ask(client, Operation::SetEraseWithin(seconds(10))), Ok(()));
        world.run_for(seconds(20));
        let mut deleted = std::collections::VecDeque::new();
        for number in 0..120 {
            let name = format!("user-{number}@example.com");
            stream_and_delete(world, client, &Subject::new("default", &name));
            deleted.push_back((name, world.now() + seconds(10)));
            world.run_for(seconds(1) / 4);
            while let Some((name, _)) = deleted.pop_front_if(|(_, limit)| *limit <= world.now()) {
                assert!([A, B, C].iter().all(|&node| !world.disk_has(node, name.as_bytes())), "{name}");
            }
            assert!([A, B, C].iter().all(|&node| !world.erasure(node).unwrap().is_overdue));
        }
    });
}

/// The first pass counts the death, and writes the handle's name into its new tables.
#[test]
fn a_name_that_a_handle_kept_through_one_pass_goes_in_the_next() {
    for delay in (0..=30).map(|step| step * seconds(1) / 20) {
        play_so_often(
            1,
            |seed| Setup::plain(3, seed),
            |world, client| {
                world.sent(client);
                assert_eq!(world.ask(client, Operation::Erase), Ok(()));
                world.run_for(delay);
                stream_and_delete(world, client, &secret());
                world.run_for(seconds(10));
                world.erase(client);
                assert_eq!(disks_with_name(world), 0);
            },
        );
    }
}

#[test]
fn a_stream_s_name_has_gone_when_an_erasure_just_after_its_deletion_ends() {
    play_briefly(|world, client| {
        stream_and_delete(world, client, &secret());
        world.erase(client);
        assert_eq!(disks_with_name(world), 0);
    });
}

#[test]
fn a_handle_that_has_outlived_its_channel_and_a_restart_is_erased() {
    play_briefly(|world, client| {
        stream_and_delete(world, client, &secret());
        world.node_ids().into_iter().for_each(|node| world.kill(node));
        world.run_for(seconds(30));
        world.node_ids().into_iter().for_each(|node| world.start(node));
        world.erase(client);
        assert_eq!(disks_with_name(world), 0);
    });
}

#[test]
fn a_follower_that_has_missed_a_deletion_says_that_it_is_overdue_and_erases_when_it_has_caught_up() {
    play_briefly(|world, client| {
        assert_eq!(world.ask(client, Operation::SetEraseWithin(seconds(20))), Ok(()));
        send(world, client, &secret());
        world.kill(C);
        delete(world, client);
        world.erase(client);
        let cutoff = world.cluster().erase_before;
        world.run_for(seconds(30));
        assert_eq!(disks_with_name(world), 1);
        world.start(C);
        world
            .run_until("it is overdue", seconds(5), |world| world.erasure(C).is_some_and(|it| it.is_overdue));
        world.run_until("it has erased", seconds(30), |world| {
            world.erasure(C).unwrap().erased_before >= cutoff
        });
        assert_eq!(disks_with_name(world), 0);
    });
}

#[test]
fn a_follower_that_is_cut_off_claims_nothing_and_says_why() {
    play_briefly(|world, client| {
        assert_eq!(world.ask(client, Operation::SetEraseWithin(seconds(20))), Ok(()));
        send(world, client, &secret());
        world.isolate(C);
        delete(world, client);
        world.run_for(seconds(30));
        let erasure = world.erasure(C).unwrap();
        assert_eq!((erasure.is_overdue, erasure.obstacle()), (true, Obstacle::ReplicaBehind));
        assert_eq!(disks_with_name(world), 1);
        world.rejoin(C);
        world.run_for(seconds(20));
        assert_eq!((disks_with_name(world), world.erasure(C).unwrap().is_overdue), (0, false));
    });
}

#[test]
fn frequent_requests_do_not_keep_the_first_from_being_met() {
    for gap in [20, 400, 1_100] {
        play_briefly(|world, client| {
            send(world, client, &secret());
            delete(world, client);
            assert_eq!(world.ask(client, Operation::Erase), Ok(()));
            let (cutoff, limit) = (world.cluster().erase_before, world.now() + seconds(20));
            while [A, B, C].iter().any(|&node| world.erasure(node).unwrap().erased_before < cutoff) {
                assert!(world.now() < limit, "the first request has not been met");
                assert_eq!(world.ask(client, Operation::Erase), Ok(()));
                world.run_for(std::time::Duration::from_millis(gap));
            }
            assert_eq!(disks_with_name(world), 0);
        });
    }
}

#[test]
fn a_shard_without_a_majority_keeps_no_other_shard_s_data_from_being_erased() {
    play_so_often(
        5,
        |seed| Setup { shards: 5, ..Setup::plain(5, seed) },
        |world, client| {
            assert_eq!(world.ask(client, Operation::SetEraseWithin(seconds(20))), Ok(()));
            let others = world.one_in_each_shard("other");
            for subject in others.iter().chain([&secret()]) {
                let send = world.send(client, subject, 100);
                world.outcome(send).unwrap();
            }
            world.run_for(seconds(1));
            let has_name = |world: &World, node| world.disk_has(node, NAME.as_bytes());
            let (running, lost): (Vec<_>, Vec<_>) =
                world.node_ids().into_iter().partition(|&it| has_name(world, it));
            lost.into_iter().for_each(|node| world.kill(node));
            // The stopped shards are left with entries that they can't commit.
            others.iter().for_each(|subject| _ = world.send(client, subject, 100));
            world.run_for(seconds(15));
            delete(world, client);
            world.run_for(seconds(20));
            assert!(running.iter().all(|&node| !has_name(world, node)));
            assert!(running.iter().any(|&node| world.erasure(node).unwrap().is_overdue));
        },
    );
}

/// The check of erasure knows a body by its number, and a flipped digit gives a number that no channel retains.
#[test]
fn a_living_message_with_a_flipped_digit_does_not_pass_for_a_dead_one() {
    play_briefly(|world, client| {
        let subjects = [secret()];
        let send = world.send(client, &subjects[0], 20_000);
        world.outcome(send).unwrap();
        world.run_for(seconds(1));
        let mut numbers = (0..10).map(|number| format!("\0{number}......"));
        let body = numbers.find(|body| world.disk_has(C, body.as_bytes())).unwrap();
        assert!(world.damage_body(C, &body.as_bytes()[1..], Damage::Flip));
        world.assert_erases(&subjects);
    });
}
