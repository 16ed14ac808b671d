//! A change of topics while one shard's leader does not hear of it. D leads a shard and has no seat in the control
//! group, so it hears of topics only from other nodes.

use runnel_client::protocol::{Operation, Suspension};
use runnel_client::{Append, Code, Expiry, Failure, Form, ReplicaRole, Reply, TopicChange};
use runnel_sim::{ClientId, Setup, Subject, World};

use crate::cast::{A, B, C, D, PLAYS, SHARD, Script, chat, play, play_so_often, seconds};

const TOPIC: &str = "jobs";

fn jobs() -> TopicChange {
    TopicChange { name: TOPIC.into(), ..TopicChange::default() }
}

/// The script gets a channel of the topic `jobs` in a shard that D leads.
fn play_with_uninformed_leader(script: impl Fn(&mut World, ClientId, &Subject)) {
    let setup = |seed| Setup { shards: 4, ..Setup::plain(4, seed) };
    play_so_often(5, setup, |world, client| {
        assert_eq!(world.ask(client, Operation::CreateTopic(jobs())), Ok(()));
        let is_led_by_d = |subject: &Subject| {
            let shard = world.cluster().shard_of(TOPIC.as_bytes(), subject.channel.as_bytes()).unwrap();
            world.leader(shard) == Some(D)
        };
        let subject = (0..100).map(|number| Subject::new(TOPIC, &format!("job-{number}"))).find(is_led_by_d);
        world.withhold_descriptions(D);
        world.set_deadline(client, seconds(5));
        script(world, client, &subject.expect("D leads a shard"));
    });
}

fn assert_unknown(world: &mut World, client: ClientId, operation: Operation) {
    let call = world.administer(client, operation.clone());
    let outcome = world.outcome(call);
    assert!(matches!(outcome, Err(Failure::Unknown(_))), "{operation:?} ended as {outcome:?}");
}

fn described_groups(world: &mut World, client: ClientId) -> Vec<String> {
    let describe = world.administer(client, Operation::Describe);
    let Ok(Reply::Cluster(cluster)) = world.outcome(describe) else { panic!("a describe has failed") };
    cluster.topic(TOPIC.as_bytes()).unwrap().groups.iter().map(|group| group.name.clone()).collect()
}

#[test]
fn neither_a_change_nor_its_retry_is_answered_before_every_shard_has_it() {
    play_with_uninformed_leader(|world, client, subject| {
        for change in [Operation::DeleteTopic(TOPIC.into()), Operation::CreateTopic(jobs())] {
            assert_unknown(world, client, change.clone());
            assert_unknown(world, client, change);
        }
        assert_unknown(world, client, Operation::SetTopic(jobs()));

        world.rejoin(D);
        assert_eq!(world.ask(client, Operation::CreateTopic(jobs())), Err(Code::TopicExists));
        let send = world.send(client, subject, 10);
        let Ok(Reply::Sent(position)) = world.outcome(send) else { panic!("the send has failed") };
        world.run_for(seconds(2));
        assert_eq!(world.inspect(client, subject).unwrap().last, Some(position));
    });
}

#[test]
fn describe_shows_a_new_group_only_when_every_shard_has_it_and_sends_go_on_meanwhile() {
    play_with_uninformed_leader(|world, client, subject| {
        let add = Operation::SetTopic(TopicChange { add_groups: vec!["billing".into()], ..jobs() });
        assert_unknown(world, client, add.clone());
        assert_eq!(described_groups(world, client), ["default"]);
        let send = world.send(client, subject, 10);
        world.outcome(send).unwrap();

        world.rejoin(D);
        assert_eq!(world.ask(client, add), Ok(()));
        assert_eq!(described_groups(world, client), ["default", "billing"]);
    });
}

#[test]
fn a_change_that_waits_is_still_not_answered_by_the_next_leader_of_the_control_group() {
    play_with_uninformed_leader(|world, client, _| {
        world.set_deadline(client, seconds(30));
        let longer = TopicChange { history: Some(86_400_000), ..jobs() };
        let set = world.administer(client, Operation::SetTopic(longer));
        world.run_for(seconds(2));
        let leader = world.leader(runnel_client::ShardId::CONTROL).unwrap();
        world.kill(leader);
        world.start(leader);
        world.run_for(seconds(5));
        assert!(!world.has_ended(set));

        world.rejoin(D);
        world.outcome(set).unwrap();
    });
}

#[test]
fn a_deposed_leader_does_not_deny_a_topic_whose_creation_has_been_answered() {
    play(3, |world, loyal| {
        let informed = world.add_client();
        world.sent(loyal);
        world.sent(informed);
        world.depose(A, loyal);
        world.stall_requests(informed, A);
        assert_eq!(world.ask(informed, Operation::CreateTopic(jobs())), Ok(()));
        let replicas = world.status(A).unwrap().replicas;
        assert!(replicas.iter().any(|it| it.shard == SHARD.0 && it.role() == ReplicaRole::Leader));

        let send = world.send(loyal, &Subject::new(TOPIC, "job"), 10);
        world.run_for(seconds(2));
        world.unstall(loyal);
        world.outcome(send).unwrap();
    });
}

#[test]
fn a_deposed_leader_does_not_refuse_a_ttl_that_a_longer_idle_allows() {
    play(3, |world, loyal| {
        let informed = world.add_client();
        let with_idle =
            |idle| TopicChange { name: "feeds".into(), idle: Some(idle), ..TopicChange::default() };
        assert_eq!(world.ask(informed, Operation::CreateTopic(with_idle(60_000))), Ok(()));
        world.sent(loyal);
        world.sent(informed);
        world.depose(A, loyal);
        world.stall_requests(informed, A);
        assert_eq!(world.ask(informed, Operation::SetTopic(with_idle(600_000))), Ok(()));

        let form = Form { expiry: Some(Expiry::Ttl(120_000)), ..Form::default() };
        let append = Box::new(Append { form: Some(form), ..Append::default() });
        let append =
            world.call(loyal, &Subject::new("feeds", "feed"), None, |it| Operation::Append(it, append));
        world.run_for(seconds(2));
        world.unstall(loyal);
        world.outcome(append).unwrap();
    });
}

#[test]
fn an_idle_that_gets_longer_and_longer_leaves_few_eras() {
    // With so many channels, a recount takes longer than there is between two changes.
    for channels in [0, 1_000] {
        let mut world = World::ready(Setup { shards: 1, ..Setup::plain(3, 0) });
        let client = world.add_client();
        let set =
            |world: &mut World, change| assert_eq!(world.ask(client, Operation::SetTopic(change)), Ok(()));
        let send = |world: &mut World, name: &str| {
            let send = world.send(client, &Subject::new(TOPIC, name), 1);
            world.outcome(send).unwrap();
        };
        let exists = |world: &mut World, name: &str| {
            world.inspect(client, &Subject::new(TOPIC, name)).unwrap().last.is_some()
        };
        assert_eq!(world.ask(client, Operation::CreateTopic(jobs())), Ok(()));
        set(&mut world, TopicChange { idle: Some(1_000), remove_groups: vec!["default".into()], ..jobs() });
        if channels > 0 {
            send(&mut world, "expired");
            world.run_for(seconds(2));
        }
        for days in 1..3_000 {
            set(&mut world, TopicChange { idle: Some(days * 86_400_000), ..jobs() });
            if days == 1 {
                (0..channels).for_each(|number| send(&mut world, &number.to_string()));
                world.run_for(seconds(11));
            }
        }
        world.run_for(seconds(11));
        assert!((1..=1_000).contains(&world.most_eras), "eras pile up: {}", world.most_eras);
        assert!(!exists(&mut world, "expired"), "an expired channel has come back");
        assert!((0..channels).all(|number| exists(&mut world, &number.to_string())), "a channel has gone");
    }
}

#[test]
fn a_suspension_of_every_group_holds_for_later_groups_and_one_of_a_named_group_does_not() {
    for exists in [false, true] {
        let mut world = World::ready(Setup { shards: 1, has_model: true, ..Setup::plain(3, 0) });
        let client = world.add_client();
        assert_eq!(world.ask(client, Operation::CreateTopic(jobs())), Ok(()));
        let [all, one] = ["all", "one"].map(|name| Subject::new(TOPIC, name));
        for (subject, group) in [(&all, None), (&one, Some(&"default".into()))] {
            if exists {
                let send = world.send(client, subject, 1);
                world.outcome(send).unwrap();
            }
            let suspend = |it| Operation::Suspend(it, Suspension::For(seconds(600)));
            let suspend = world.call(client, subject, group, suspend);
            world.outcome(suspend).unwrap();
        }
        let replace_group = |world: &mut World, old: &str, new: &str| {
            let change =
                TopicChange { add_groups: vec![new.into()], remove_groups: vec![old.into()], ..jobs() };
            assert_eq!(world.ask(client, Operation::SetTopic(change)), Ok(()));
        };
        let is_suspended = |world: &mut World, subject| {
            world.inspect(client, subject).unwrap().groups[0].paused.unwrap().suspended_until != 0
        };
        for (old, new) in [("default", "second"), ("second", "third"), ("third", "fourth")] {
            replace_group(&mut world, old, new);
            assert_eq!([&all, &one].map(|it| is_suspended(&mut world, it)), [true, false]);
        }

        let resume = world.call(client, &all, Some(&"fourth".into()), Operation::Resume);
        world.outcome(resume).unwrap();
        replace_group(&mut world, "fourth", "fifth");
        assert!(!is_suspended(&mut world, &all));
    }
}

#[test]
fn a_suspension_of_every_group_outlasts_a_time_without_groups() {
    let mut world = World::ready(Setup { shards: 1, ..Setup::plain(3, 0) });
    let (client, subject) = (world.add_client(), Subject::new(TOPIC, "job"));
    assert_eq!(world.ask(client, Operation::CreateTopic(jobs())), Ok(()));
    let send = world.send(client, &subject, 1);
    world.outcome(send).unwrap();
    let suspend =
        world.call(client, &subject, None, |it| Operation::Suspend(it, Suspension::For(seconds(600))));
    world.outcome(suspend).unwrap();
    let remove = TopicChange { remove_groups: vec!["default".into()], ..jobs() };
    for change in [remove, TopicChange { add_groups: vec!["second".into()], ..jobs() }] {
        assert_eq!(world.ask(client, Operation::SetTopic(change)), Ok(()));
    }
    let paused = world.inspect(client, &subject).unwrap().groups[0].paused.unwrap();
    assert!(paused.suspended_until != 0, "the suspension has ended");
}

#[test]
fn a_suspension_without_groups_is_shown_and_ends_by_its_time_a_resume_or_a_delete() {
    for exists in [false, true] {
        let mut world = World::ready(Setup { shards: 1, has_model: true, ..Setup::plain(3, 0) });
        let client = world.add_client();
        assert_eq!(
            world.ask(client, Operation::CreateTopic(TopicChange { idle: Some(1_000), ..jobs() })),
            Ok(())
        );
        let subjects = ["kept", "short", "resumed", "deleted"].map(|name| Subject::new(TOPIC, name));
        for (subject, span) in subjects.iter().zip([600, 5, 600, 600]) {
            if exists {
                let send = world.send(client, subject, 1);
                world.outcome(send).unwrap();
            }
            let suspend = |it| Operation::Suspend(it, Suspension::For(seconds(span)));
            let suspend = world.call(client, subject, None, suspend);
            world.outcome(suspend).unwrap();
        }
        let remove = TopicChange { remove_groups: vec!["default".into()], ..jobs() };
        assert_eq!(world.ask(client, Operation::SetTopic(remove)), Ok(()));
        world.run_for(seconds(2));
        world.kill(A);
        let resume = world.call(client, &subjects[2], None, Operation::Resume);
        world.outcome(resume).unwrap();
        let delete =
            world.call(client, &subjects[3], None, |channel| Operation::Delete { channel, force: true });
        world.outcome(delete).unwrap();
        world.run_for(seconds(4));
        let shown = subjects.each_ref().map(|it| world.inspect(client, it).unwrap());
        assert_eq!(
            shown.each_ref().map(|it| it.suspended_without_groups_until != 0),
            [true, false, false, false]
        );
        assert_eq!(shown.each_ref().map(|it| it.exists), [exists, false, false, false]);

        let add = TopicChange { add_groups: vec!["second".into()], ..jobs() };
        assert_eq!(world.ask(client, Operation::SetTopic(add)), Ok(()));
        for (subject, before) in subjects.iter().zip(shown) {
            let paused = world.inspect(client, subject).unwrap().groups[0].paused.unwrap();
            assert_eq!(paused.suspended_until, before.suspended_without_groups_until);
        }
    }
}

#[test]
fn a_limit_that_was_reached_refuses_nothing_once_it_is_raised_or_set_anew() {
    let limits: [fn(u64) -> TopicChange; 2] = [
        |count| TopicChange { max_channels: Some(count), ..jobs() },
        |count| TopicChange { max_topic_unread_bytes: Some(100 * count), ..jobs() },
    ];
    for limit in limits {
        let mut world = World::ready(Setup::plain(3, 0));
        let client = world.add_client();
        let set = |world: &mut World, count| {
            assert_eq!(world.ask(client, Operation::SetTopic(limit(count))), Ok(()))
        };
        let takes = |world: &mut World, name| {
            let send = world.send(client, &Subject::new(TOPIC, name), 100);
            world.outcome(send).is_ok()
        };
        assert_eq!(world.ask(client, Operation::CreateTopic(limit(1))), Ok(()));
        assert!(takes(&mut world, "first"));
        world.run_for(seconds(3));
        assert!(!takes(&mut world, "second"));
        set(&mut world, 2);
        assert!(takes(&mut world, "second"), "the old limit still refuses");

        world.run_for(seconds(3));
        set(&mut world, 0);
        for name in ["first", "second"] {
            let delete = |channel| Operation::Delete { channel, force: true };
            let delete = world.call(client, &Subject::new(TOPIC, name), None, delete);
            world.outcome(delete).unwrap();
        }
        world.run_for(seconds(3));
        set(&mut world, 1);
        assert!(takes(&mut world, "third"), "a limit that was removed still refuses");
    }
}

#[test]
fn a_follower_that_is_cut_off_from_its_leader_keeps_no_topic_full() {
    let mut world = World::ready(Setup { shards: 3, ..Setup::plain(3, 0) });
    let client = world.add_client();
    let limit = TopicChange { max_topic_unread_bytes: Some(1_000), ..jobs() };
    assert_eq!(world.ask(client, Operation::CreateTopic(limit)), Ok(()));
    let [backlog, other] = [A, B].map(|node| {
        let is_led_by_node = |subject: &Subject| {
            let shard = world.cluster().shard_of(TOPIC.as_bytes(), subject.channel.as_bytes()).unwrap();
            world.leader(shard) == Some(node)
        };
        (0..100).map(|number| Subject::new(TOPIC, &format!("job-{number}"))).find(is_led_by_node).unwrap()
    });
    let takes = |world: &mut World, subject| {
        let send = world.send(client, subject, 1_000);
        world.outcome(send).is_ok()
    };
    assert!(takes(&mut world, &backlog));
    world.run_for(seconds(3));
    assert!(!takes(&mut world, &other));

    world.cut(A, B);
    world.cut(B, A);
    world.run_for(seconds(3));
    assert!(!takes(&mut world, &other), "the cut has lifted the limit");
    let delete = world.call(client, &backlog, None, |channel| Operation::Delete { channel, force: true });
    world.outcome(delete).unwrap();
    world.run_for(seconds(3));
    assert!(takes(&mut world, &other), "an empty topic is still full");
}

#[test]
fn a_seat_that_is_cut_off_from_a_shard_keeps_no_topic_full_and_lets_none_overflow() {
    cut_a_seat_off_from_a_shard(7, 0);
}

#[test]
fn a_seat_that_is_cut_off_from_a_shard_of_its_own_keeps_no_topic_full_and_lets_none_overflow() {
    cut_a_seat_off_from_a_shard(5, 1);
    cut_a_seat_off_from_a_shard(5, 3);
}

/// The shard has a replica on so many seats.
fn cut_a_seat_off_from_a_shard(nodes: u32, seats: usize) {
    let mut world = World::ready(Setup { shards: 2 * nodes, ..Setup::plain(nodes, 0) });
    let client = world.add_client();
    let limit = TopicChange { max_topic_unread_bytes: Some(10_000), ..jobs() };
    assert_eq!(world.ask(client, Operation::CreateTopic(limit)), Ok(()));
    let cluster = world.cluster().clone();
    let (control, shards) = cluster.shards.split_first().unwrap();
    let far =
        shards.iter().find(|it| it.node_ids().filter(|&node| control.is_on(node)).count() == seats).unwrap();
    let subject_in = |shard: u32| {
        let is_in = |name: &String| cluster.shard_of(TOPIC.as_bytes(), name.as_bytes()).unwrap().0 == shard;
        Subject::new(TOPIC, &(0..).map(|number| format!("job-{number}")).find(is_in).unwrap())
    };
    let takers = |world: &mut World| {
        world.run_for(seconds(8));
        let sends = Vec::from_iter(shards.iter().map(|shard| world.send(client, &subject_in(shard.id), 20)));
        sends.into_iter().filter(|&send| world.outcome(send).is_ok()).count()
    };
    let fill = |world: &mut World| {
        let send = world.send(client, &subject_in(far.id), 10_000);
        world.outcome(send).unwrap();
    };
    fill(&mut world);
    assert_eq!(takers(&mut world), 0);

    let seat = control.node_ids().max_by_key(|&node| far.is_on(node)).unwrap();
    for node in far.node_ids().filter(|&node| node != seat) {
        world.cut(seat, node);
        world.cut(node, seat);
    }
    assert_eq!(takers(&mut world), 0, "the cut has lifted the limit");
    let delete = |channel| Operation::Delete { channel, force: true };
    let delete = world.call(client, &subject_in(far.id), None, delete);
    world.outcome(delete).unwrap();
    assert_eq!(takers(&mut world), shards.len(), "an empty topic is still full");
    fill(&mut world);
    assert_eq!(takers(&mut world), 0, "a full topic takes more");
}

#[test]
fn expiries_just_before_a_handover_are_counted() {
    let exact = std::cell::Cell::new(0);
    play(3, |world, client| {
        let brief = TopicChange { name: "streams".into(), idle: Some(6_000), ..TopicChange::default() };
        assert_eq!(world.ask(client, Operation::SetTopic(brief)), Ok(()));
        for number in 0..50 {
            world.send(client, &Subject::new("streams", &format!("stream-{number}")), 1);
            world.run_for(seconds(1) / 10);
        }
        // Expiries are due on whole seconds, and the leader counts them a second after its last count. A deletion is
        // counted at once, so this one leaves half a second in which some are due and not yet counted.
        world.run_for(seconds(1) / 2);
        let last = Subject::new("streams", "stream-49");
        let delete = world.call(client, &last, None, |channel| Operation::Delete { channel, force: true });
        world.outcome(delete).unwrap();
        world.run_for(seconds(3) / 2);
        world.hang_disk(A);
        world.send(client, &chat(), 1);
        world.run_for(seconds(10));
        assert_ne!(world.leader(SHARD), Some(A));
        let deaths: u64 = [A, B, C].map(|node| world.status(node).unwrap().counters["deaths"]).iter().sum();
        exact.set(exact.get() + u64::from(deaths == 50));
    });
    // Those in the few milliseconds between two leaders are still missed.
    assert!(exact.get() >= PLAYS - 3, "{} of {PLAYS} plays counted all", exact.get());
}

#[test]
fn a_limit_bites_within_two_seconds_among_thousands_of_limited_topics() {
    let mut world = World::ready(Setup { shards: 72, ..Setup::plain(6, 0) });
    let client = world.add_client();
    let tenant = |number: u32| format!("tenant-{number}");
    let creations = Vec::from_iter((0..3_000).map(|number| {
        let change = TopicChange { name: tenant(number), max_channels: Some(20), ..TopicChange::default() };
        world.administer(client, Operation::CreateTopic(change))
    }));
    creations.into_iter().for_each(|call| _ = world.outcome(call).unwrap());
    let taken = |world: &mut World, topic: &str, names: std::ops::Range<u32>| {
        let sends = Vec::from_iter(
            names.map(|name| world.send(client, &Subject::new(topic, &name.to_string()), 100)),
        );
        sends.into_iter().filter(|&send| world.outcome(send).is_ok()).count()
    };
    for topic in [0, 1_500, 2_999].map(tenant) {
        assert_eq!(taken(&mut world, &topic, 0..20), 20);
        world.run_for(seconds(2));
        assert_eq!(taken(&mut world, &topic, 20..60), 0, "in {topic}");
    }
}
