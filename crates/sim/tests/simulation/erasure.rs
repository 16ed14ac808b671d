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

#[test]
fn a_verdict_that_names_an_expired_channel_is_waited_for() {
    play_briefly(|world, client| {
        world.set_idle(client, seconds(5));
        send(world, client, &secret());
        lose_a_worker(world, "default");
        let last = world.inspect(client, &secret()).unwrap().last.unwrap();
        let (attach, hold) = world.attach(client, &secret(), GROUP);
        world.outcome(attach).unwrap();
        world.await_message(hold, last);
        world.committed(hold, last);
        let detach = world.detach(hold);
        world.outcome(detach).unwrap();
        world.run_for(seconds(6));
        assert_eq!(world.ask(client, Operation::Erase), Ok(()));
        world.run_for(seconds(20));
        assert_eq!(world.erasure(A).unwrap().obstacle(), Obstacle::DeadWorker);
        world.run_for(Setup::plain(3, 0).config.session_age * 5 / 4);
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
