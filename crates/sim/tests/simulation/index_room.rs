//! Small calls that make the index grow a lot. However many are made, every node must keep the room for a merge of its
//! index, and a delete must bring sends back. A simulated index takes no room on its disk, so the scripts compare the two.

use std::collections::BTreeMap;
use std::time::Duration;

use runnel_client::diagnosis::Cause;
use runnel_client::protocol::{HoldOperation, Operation};
use runnel_client::{Code, Reply, ShardId, Token, TopicChange};
use runnel_proto::wire::form::Expiry;
use runnel_proto::wire::{Append, Follow, Form};
use runnel_sim::{ClientId, Crowd, Setup, Subject, Terms, World};

use crate::cast::*;
use crate::disk_space::{DISK, RESERVE};

/// No history is kept of this topic, so it takes any kind of call.
const TOPIC: &str = "feeds";

fn start() -> (World, ClientId) {
    start_with_shards(2)
}

fn start_with_shards(shards: u32) -> (World, ClientId) {
    let mut world = World::ready(Setup { shards, ..Setup::small_disks(3, 0) });
    let client = world.add_client();
    let topic = TopicChange { name: TOPIC.into(), ..TopicChange::default() };
    assert_eq!(world.ask(client, Operation::CreateTopic(topic)), Ok(()));
    (world, client)
}

fn add_groups(world: &mut World, client: ClientId) {
    let add_groups = (0..31).map(|number| format!("g{number}")).collect();
    let change = TopicChange { name: TOPIC.into(), add_groups, ..TopicChange::default() };
    assert_eq!(world.ask(client, Operation::SetTopic(change)), Ok(()));
}

fn channels(count: usize, name_bytes: usize) -> Vec<Subject> {
    (0..count).map(|number| Subject::new(TOPIC, &format!("{number:0name_bytes$}"))).collect()
}

fn send_to_each(world: &mut World, client: ClientId, channels: &[Subject]) {
    for channel in channels {
        let send = world.send(client, channel, 1);
        world.outcome(send).unwrap();
    }
}

/// Leaves a little less than a quarter of the reserve, whatever the nodes reclaim.
fn take_all_headroom(world: &mut World) {
    for _ in 0..20 {
        for node in world.node_ids() {
            world.leave_free(node, world.free_bytes(node).min(RESERVE / 5));
        }
        world.run_for(seconds(1) / 5);
    }
}

fn assert_a_merge_fits_and_a_delete_makes_room(mut world: World, client: ClientId) {
    for _ in 0..30 {
        world.run_for(seconds(1));
        for node in world.node_ids() {
            let (index, free) = (world.index_bytes(node).unwrap(), world.free_bytes(node));
            assert!(index < free, "node {node} has an index of {index} bytes, and only {free} are free");
        }
    }
    assert_eq!(world.ask(client, Operation::DeleteTopic(TOPIC.into())), Ok(()));
    let mut crowd = Crowd::new(&mut world);
    crowd.delete(&mut world, 50);
    crowd.assert_all_serve(&mut world);
}

#[test]
fn a_close_that_would_lengthen_its_record_is_refused_on_full_disks() {
    let (mut world, client) = start();
    let channels = channels(1, 4);
    send_to_each(&mut world, client, &channels);
    Crowd::new(&mut world).send(&mut world, DISK);
    for (order_bytes, expected) in [(255, Some(Code::DiskFull)), (0, None)] {
        let form = Some(Form { closed: true, ..Form::default() });
        let close = Append { form, order: vec![b'x'; order_bytes].into(), ..Append::default() };
        let call =
            world.call(client, &channels[0], None, |channel| Operation::Append(channel, Box::new(close)));
        assert_eq!(world.outcome(call).err().map(|failure| failure.code()), expected);
    }
}

#[test]
fn records_stop_growing_while_a_merge_still_fits() {
    let (mut world, client) = start();
    add_groups(&mut world, client);
    let channels = channels(150, 4);
    send_to_each(&mut world, client, &channels);
    Crowd::new(&mut world).send(&mut world, DISK);
    // A failure's reason is kept in the record, for each group.
    let groups = (0..31).map(|number| format!("g{number}").as_str().into()).collect::<Vec<_>>();
    let mut leases = groups.iter().flat_map(|group| channels.iter().map(move |it| (it, group))).peekable();
    let (mut granted, end) = (0, world.now() + seconds(60));
    while let Some(&(channel, group)) = leases.peek().filter(|_| world.now() < end) {
        let call = world.call(client, channel, Some(group), |it| Operation::Lease(it, seconds(3_600)));
        let Ok(Reply::Leased(lease)) = world.outcome(call) else {
            world.run_for(seconds(1) / 10);
            continue;
        };
        let fail = |it| Operation::FailLease(it, Token(lease.token), "x".repeat(256), None);
        let call = world.call(client, channel, Some(group), fail);
        granted += u64::from(world.outcome(call).is_ok());
        leases.next();
    }
    assert!(granted > 100, "only {granted} failures were noted");
    assert_a_merge_fits_and_a_delete_makes_room(world, client);
}

#[test]
fn new_groups_are_listed_only_as_far_as_there_is_room() {
    let (mut world, client) = start();
    send_to_each(&mut world, client, &channels(1_500, 250));
    add_groups(&mut world, client);
    assert_a_merge_fits_and_a_delete_makes_room(world, client);
}

/// Gives a channel that the recount for 31 new groups has no room to reach.
fn starve_a_recount() -> (World, ClientId, Subject) {
    let ((mut world, client), channels) = (start(), channels(1_500, 250));
    send_to_each(&mut world, client, &channels);
    world.run_for(seconds(25));
    add_groups(&mut world, client);
    // A later change must not make the groups pass for old ones.
    let change = TopicChange { name: TOPIC.into(), history: Some(1), ..TopicChange::default() };
    assert_eq!(world.ask(client, Operation::SetTopic(change)), Ok(()));
    (world, client, channels[1_499].clone())
}

#[test]
fn a_new_group_s_unread_channels_are_listed_before_the_recount_reaches_them() {
    let (mut world, client, last) = starve_a_recount();
    let (topic, prefix) = (TOPIC.into(), last.channel.as_bytes().to_vec().into());
    let shard = world.cluster().shard_of(TOPIC.as_bytes(), last.channel.as_bytes()).unwrap();
    let list = Operation::List { shard, topic, prefix, after: "".into(), unread_by: Some("g0".into()) };
    let list = world.administer(client, list);
    let Ok(Reply::Listing { channels, .. }) = world.outcome(list) else { panic!("a listing has failed") };
    assert_eq!(channels.len(), 1);
}

#[test]
fn a_new_group_s_pool_is_lent_a_channel_that_the_recount_has_no_room_for() {
    let (mut world, client, last) = starve_a_recount();
    world.run_for(seconds(5));
    let worker = world.join_pool(client, Terms { prefix: last.channel, ..Terms::new(TOPIC, "g0") });
    world.run_until("it is lent", seconds(10), |world| world.worker(worker).loans.len() == 1);
}

fn longer_idle(days: u64) -> Operation {
    Operation::SetTopic(TopicChange {
        name: TOPIC.into(),
        idle: Some(days * 86_400_000),
        ..TopicChange::default()
    })
}

/// Reads that hang hold the topic's recount up, as a very large topic would, so nothing is refused for a lack of room.
/// The topic's only channel is in a shard whose leader leads the control group too if `is_local`, and otherwise not.
/// Only that node's reads hang, so the control group's leader can learn of the eras in only one way.
fn hang_a_recount(is_local: bool) -> (World, ClientId) {
    let mut world = World::ready(Setup { shards: 3, ..with_short_memory(0) });
    let client = world.add_client();
    let topic = TopicChange { name: TOPIC.into(), ..TopicChange::default() };
    assert_eq!(world.ask(client, Operation::CreateTopic(topic)), Ok(()));
    world.run_for(seconds(10));
    let leader =
        |it: &Subject| world.leader(world.cluster().shard_of(TOPIC.as_bytes(), it.channel.as_bytes())?);
    let is_wanted = |it: &Subject| (leader(it) == world.leader(ShardId::CONTROL)) == is_local;
    let channel = channels(100, 4).into_iter().find(is_wanted).expect("each node leads a shard");
    let leader = leader(&channel).unwrap();
    send_to_each(&mut world, client, &[channel]);
    world.hang_reads(leader);
    (world, client)
}

fn assert_a_flood_leaves_few_eras((mut world, client): (World, ClientId)) {
    for days in 1..1_500 {
        _ = world.ask(client, longer_idle(days));
        assert!(world.most_eras <= 200, "eras pile up: {}", world.most_eras);
    }
    assert!(world.most_eras > 128, "the recount was not held up");
}

#[test]
fn a_flood_of_changes_during_a_long_recount_leaves_few_eras() {
    assert_a_flood_leaves_few_eras(hang_a_recount(true));
}

#[test]
fn a_flood_of_changes_during_another_node_s_long_recount_leaves_few_eras() {
    assert_a_flood_leaves_few_eras(hang_a_recount(false));
}

fn assert_a_shorter_idle_and_a_removal_are_taken(mut world: World, client: ClientId) {
    let named = || TopicChange { name: TOPIC.into(), ..TopicChange::default() };
    let mut set = |change| world.ask(client, Operation::SetTopic(change));
    assert_eq!(set(TopicChange { add_groups: vec!["new".into()], ..named() }), Err(Code::DiskFull));
    assert_eq!(set(TopicChange { idle: Some(3_600_000), ..named() }), Ok(()));
    let remove_groups = (0..31).map(|it| format!("g{it}")).collect();
    assert_eq!(set(TopicChange { remove_groups, ..named() }), Ok(()));
}

#[test]
fn changes_that_make_room_are_taken_while_a_recount_has_none() {
    let (mut world, client, _) = starve_a_recount();
    world.run_for(seconds(5));
    // The recount stops so close to the threshold that a merge can end the shortage.
    for node in world.node_ids() {
        world.leave_free(node, world.free_bytes(node).min(world.index_bytes(node).unwrap() + RESERVE));
    }
    world.run_for(seconds(5));
    assert_eq!(world.ask(client, longer_idle(9)), Ok(()));
    assert_a_shorter_idle_and_a_removal_are_taken(world, client);
}

#[test]
fn changes_that_make_room_are_taken_with_too_many_eras_on_nearly_full_disks() {
    let (mut world, client) = start();
    add_groups(&mut world, client);
    send_to_each(&mut world, client, &channels(1, 4));
    world.node_ids().into_iter().for_each(|node| world.hang_reads(node));
    let taken = (1..200).take_while(|&days| world.ask(client, longer_idle(days)).is_ok()).count();
    assert!((120..199).contains(&taken), "{taken} changes were taken");
    for node in world.node_ids() {
        world.leave_free(node, RESERVE * 3 / 4);
    }
    world.run_for(seconds(2));
    assert_eq!(world.ask(client, longer_idle(200)), Err(Code::Overloaded));
    assert_a_shorter_idle_and_a_removal_are_taken(world, client);
}

#[test]
fn a_topic_with_too_many_eras_takes_other_changes_and_takes_all_once_it_is_recounted() {
    let (mut world, client) = hang_a_recount(true);
    let named = |name: &str| TopicChange { name: name.into(), ..TopicChange::default() };
    let set = |world: &mut World, change| world.ask(client, Operation::SetTopic(change));
    let idle = |name, days: u64| TopicChange { idle: Some(days * 86_400_000), ..named(name) };
    let refusal = (1..200).find_map(|days| set(&mut world, idle(TOPIC, days)).err());
    assert_eq!(refusal, Some(Code::Overloaded));
    let add = TopicChange { add_groups: vec!["new".into()], ..named(TOPIC) };
    let remove = TopicChange { remove_groups: vec!["default".into()], ..named(TOPIC) };
    assert_eq!(set(&mut world, add.clone()), Err(Code::Overloaded));
    for change in [idle("default", 9), idle(TOPIC, 1), remove] {
        assert_eq!(set(&mut world, change), Ok(()));
    }
    world.heal();
    world.run_for(seconds(20));
    assert_eq!(set(&mut world, add), Ok(()));
}

#[test]
fn sends_are_refused_before_their_checkpoint_outgrows_the_disk() {
    let (mut world, client) = start();
    add_groups(&mut world, client);
    world.set_deadline(client, seconds(3));
    for some in channels(1_000, 250).chunks(50) {
        let sends: Vec<_> = some.iter().map(|channel| world.send(client, channel, 1)).collect();
        sends.into_iter().for_each(|send| _ = world.outcome(send));
    }
    assert_a_merge_fits_and_a_delete_makes_room(world, client);
}

#[test]
fn without_headroom_a_lease_is_refused_and_a_delete_is_not() {
    let (mut world, client) = start();
    let channels = channels(1, 4);
    send_to_each(&mut world, client, &channels);
    take_all_headroom(&mut world);
    let lease = world.call(client, &channels[0], None, |it| Operation::Lease(it, seconds(60)));
    assert_eq!(world.outcome(lease).err().map(|failure| failure.code()), Some(Code::Overloaded));
    let delete = world.call(client, &channels[0], None, |channel| Operation::Delete { channel, force: true });
    assert!(world.outcome(delete).is_ok());
}

/// Every read over HTTP is a follow.
#[test]
fn without_headroom_a_follow_is_refused_only_if_it_would_have_to_renew_a_ttl() {
    let (mut world, client) = start();
    let channels = channels(2, 4);
    let form = Some(Form { expiry: Some(Expiry::Ttl(600_000)), ..Form::default() });
    let create = Append { form, ..Append::default() };
    let call = world.call(client, &channels[1], None, |channel| Operation::Append(channel, Box::new(create)));
    world.outcome(call).unwrap();
    send_to_each(&mut world, client, &channels);
    take_all_headroom(&mut world);
    let cases = [(0, false, Ok(1)), (1, false, Err(Code::Overloaded)), (1, true, Ok(1))];
    for (channel, goes_on, expected) in cases {
        let follow = Follow { goes_on, ..Follow::default() };
        let call = world.call(client, &channels[channel], None, |it| Operation::Follow(it, follow));
        let outcome = world.outcome(call).map_err(|failure| failure.code()).map(|reply| match reply {
            Reply::Followed(followed) => followed.messages.len(),
            other => panic!("a follow gave {other:?}"),
        });
        assert_eq!(outcome, expected);
    }
}

#[test]
fn without_headroom_a_crowd_of_readers_does_not_keep_a_delete_out() {
    let (mut world, client) = start();
    let channels = channels(1, 4);
    send_to_each(&mut world, client, &channels);
    let readers: Vec<_> = (0..12).map(|_| world.add_client()).collect();
    readers.iter().for_each(|&reader| send_to_each(&mut world, reader, &channels));
    take_all_headroom(&mut world);
    // The rate limit is renewed at each heartbeat, so the deletes come at several moments between two.
    for round in 0..10 {
        world.run_for(seconds(1) / 100 * round);
        for &reader in &readers {
            world.call(reader, &channels[0], None, Operation::Inspect);
        }
        world.run_for(seconds(1) / 100);
        let delete =
            world.call(client, &channels[0], None, |channel| Operation::Delete { channel, force: true });
        let refusal = world.outcome(delete).err().map(|failure| failure.code());
        assert_eq!(refusal, (round > 0).then_some(Code::NoSuchChannel));
    }
}

#[test]
fn without_headroom_a_flood_of_sessions_stays_bounded_and_an_operator_still_deletes() {
    let (mut world, client) = start();
    let channels = channels(1, 4);
    send_to_each(&mut world, client, &channels);
    take_all_headroom(&mut world);
    let index_bytes = |world: &World| world.index_bytes(A).unwrap();
    let mut sizes = Vec::new();
    for _ in 0..2 {
        for _ in 0..600 {
            let stranger = world.add_client();
            let inspect = world.call(stranger, &channels[0], None, Operation::Inspect);
            _ = world.outcome(inspect);
            world.kill_client(stranger);
        }
        world.run_for(seconds(3));
        sizes.push(index_bytes(&world));
    }
    assert!(sizes[1] < sizes[0] + sizes[0] / 8, "the index grew with the sessions: {sizes:?}");
    let operator = world.add_client();
    for client in [operator, client] {
        let delete =
            world.call(client, &channels[0], None, |channel| Operation::Delete { channel, force: true });
        let refusal = world.outcome(delete).err().map(|failure| failure.code());
        assert_eq!(refusal, (client != operator).then_some(Code::NoSuchChannel));
    }
}

#[test]
fn without_headroom_loans_that_end_write_nothing_until_there_is_room() {
    for dies in [false, true] {
        let (mut world, client) = start();
        send_to_each(&mut world, client, &channels(20, 250));
        let [frozen, heir] = [(); 2].map(|()| world.add_client());
        let terms = Terms { room: 20, deadline: seconds(8), ..Terms::new(TOPIC, GROUP) };
        let worker = world.join_pool(frozen, terms.clone());
        world.run_until("all are lent", seconds(2), |world| world.worker(worker).loans.len() == 20);
        take_all_headroom(&mut world);
        let applied = |world: &World| world.counter(A, "calls_applied");
        let before = applied(&world);
        if dies {
            world.kill_client(frozen);
        }
        world.run_for(seconds(8));
        assert_eq!(applied(&world), before, "records were written without room for them");
        if !dies {
            let extend = world.call_hold(world.worker(worker).loans[0], HoldOperation::Extend(seconds(8)));
            assert!(world.outcome(extend).is_err(), "a loan was extended long after its deadline");
            world.leave_pool(worker);
        }

        world.node_ids().into_iter().for_each(|node| world.resize_disk(node, DISK));
        let heir = world.join_pool(heir, terms);
        world.run_until("all are lent again", seconds(10), |world| world.worker(heir).loans.len() == 20);
    }
}

#[test]
fn without_headroom_attempts_are_taken_back_only_once_there_is_room() {
    let ((mut world, client), channels) = (start(), channels(20, 250));
    send_to_each(&mut world, client, &channels);
    let slow = world.add_client();
    let worker = world.join_pool(slow, Terms { room: 20, ..Terms::new(TOPIC, GROUP) });
    world.run_until("all are lent", seconds(2), |world| world.worker(worker).loans.len() == 20);
    world.freeze(slow);
    world.kill_connections(slow);
    world.run_for(seconds(2));
    take_all_headroom(&mut world);
    world.thaw(slow);
    world.run_for(seconds(3));
    let attempts =
        |world: &mut World| world.inspect(client, &channels[0]).unwrap().groups[0].paused.unwrap().attempts;
    assert_eq!(attempts(&mut world), 1, "records were written without room for them");

    world.node_ids().into_iter().for_each(|node| world.resize_disk(node, DISK));
    world.run_for(seconds(5));
    assert_eq!(attempts(&mut world), 0);
}

#[test]
fn on_full_disks_each_of_hundreds_of_consumers_gets_its_turn() {
    let (mut world, client) = start();
    add_groups(&mut world, client);
    let channels = channels(200, 30);
    send_to_each(&mut world, client, &channels);
    let consumers: Vec<_> = channels.iter().map(|_| world.add_client()).collect();
    for (&consumer, channel) in consumers.iter().zip(&channels) {
        send_to_each(&mut world, consumer, std::slice::from_ref(channel));
    }
    Crowd::new(&mut world).send(&mut world, DISK);
    // The rate limit has room for a few in each heartbeat. By luck alone, some would wait for much longer than this.
    let mut is_served = vec![false; consumers.len()];
    for _ in 0..50 {
        let lease = |(&consumer, channel)| {
            world.call(consumer, channel, None, |it| Operation::Lease(it, seconds(60)))
        };
        let calls: Vec<_> = consumers.iter().zip(&channels).map(lease).collect();
        world.run_for(seconds(1) / 10);
        for (is_served, call) in is_served.iter_mut().zip(calls) {
            *is_served |= world.outcome(call).is_ok();
        }
    }
    assert_eq!(is_served.iter().filter(|&&is_served| !is_served).count(), 0, "so many were never served");
}

#[test]
fn the_ends_of_loans_that_wait_for_room_do_no_harm_after_their_channels_have_been_deleted() {
    for (dies, keeps_topic) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut world, client) = start();
        let channels = channels(20, 20);
        send_to_each(&mut world, client, &channels);
        let [frozen, heir] = [(); 2].map(|()| world.add_client());
        let terms = Terms { room: 20, deadline: seconds(8), ..Terms::new(TOPIC, GROUP) };
        let worker = world.join_pool(frozen, terms.clone());
        world.run_until("all are lent", seconds(2), |world| world.worker(worker).loans.len() == 20);
        take_all_headroom(&mut world);
        if dies {
            world.kill_client(frozen);
        }
        world.run_for(seconds(8));
        if !dies {
            world.leave_pool(worker);
        }
        if keeps_topic {
            for channel in &channels {
                let delete = |channel| Operation::Delete { channel, force: true };
                let delete = world.call(client, channel, None, delete);
                world.outcome(delete).unwrap();
                world.run_for(seconds(1));
            }
        } else {
            assert_eq!(world.ask(client, Operation::DeleteTopic(TOPIC.into())), Ok(()));
            let topic = TopicChange { name: TOPIC.into(), ..TopicChange::default() };
            world.node_ids().into_iter().for_each(|node| world.resize_disk(node, DISK));
            world.run_for(seconds(1));
            assert_eq!(world.ask(client, Operation::CreateTopic(topic)), Ok(()));
        }
        world.node_ids().into_iter().for_each(|node| world.resize_disk(node, DISK));
        world.run_for(seconds(2));
        send_to_each(&mut world, client, &channels);
        let heir = world.join_pool(heir, terms);
        world.run_until("all are lent again", seconds(10), |world| world.worker(heir).loans.len() == 20);
    }
}

#[test]
fn without_headroom_a_fleet_that_waits_for_sessions_does_not_keep_an_operator_out() {
    let (mut world, client) = start();
    let channels = channels(1, 4);
    send_to_each(&mut world, client, &channels);
    take_all_headroom(&mut world);
    let inspect = |world: &mut World, server| world.call(server, &channels[0], None, Operation::Inspect);
    let mut fleet = Vec::new();
    let mut work_for_a_second = |world: &mut World, new_servers: usize| {
        for _ in 0..new_servers {
            let server = world.add_client();
            fleet.push((server, inspect(world, server)));
        }
        world.run_for(seconds(1));
        for (server, call) in &mut fleet {
            if world.has_ended(*call) {
                *call = inspect(world, *server);
            }
        }
    };
    (0..10).for_each(|_| work_for_a_second(&mut world, 60));
    let (operator, end) = (world.add_client(), world.now() + seconds(10));
    let delete =
        world.call(operator, &channels[0], None, |channel| Operation::Delete { channel, force: true });
    while !world.has_ended(delete) {
        assert!(world.now() < end, "the operator has no session");
        work_for_a_second(&mut world, 0);
    }
    world.outcome(delete).unwrap();
}

#[test]
fn without_headroom_a_flood_of_changes_of_topics_leaves_room_for_a_delete() {
    // These disks are a 512th of real ones, and so ten topics are about the most that a real cluster can have.
    for (shards, topics) in [(2, 0), (12, 0), (12, 10), (24, 10)] {
        let (mut world, client) = start_with_shards(shards);
        for number in 0..topics {
            let topic = TopicChange { name: format!("{number:060}"), ..TopicChange::default() };
            assert_eq!(world.ask(client, Operation::CreateTopic(topic)), Ok(()));
        }
        take_all_headroom(&mut world);
        let mut changes = 0;
        for history in 1..2_000 {
            let change = TopicChange { name: TOPIC.into(), history: Some(history), ..TopicChange::default() };
            changes += u64::from(world.ask(client, Operation::SetTopic(change)).is_ok());
            world.run_for(seconds(1) / 100);
        }
        assert!(changes > 0 || topics > 0, "an operator can't even shorten a history");
        world.run_for(seconds(5));
        assert_eq!(world.ask(client, Operation::DeleteTopic(TOPIC.into())), Ok(()));
    }
}

#[test]
fn a_flood_of_changes_of_topics_leaves_room_on_full_nodes_outside_the_control_group() {
    let mut world = World::ready(Setup { shards: 24, ..Setup::small_disks(7, 0) });
    let client = world.add_client();
    for name in (0..10).map(|number| format!("{number:060}")).chain([TOPIC.into()]) {
        let topic = TopicChange { name, ..TopicChange::default() };
        assert_eq!(world.ask(client, Operation::CreateTopic(topic)), Ok(()));
    }
    let mut full = world.node_ids();
    full.retain(|&node| world.status(node).unwrap().replicas.iter().all(|replica| replica.shard != 0));
    for _ in 0..20 {
        full.iter().for_each(|&node| world.leave_free(node, world.free_bytes(node).min(RESERVE / 5)));
        world.run_for(seconds(1) / 5);
    }
    for history in 1..500 {
        let change = TopicChange { name: TOPIC.into(), history: Some(history), ..TopicChange::default() };
        _ = world.ask(client, Operation::SetTopic(change));
        world.run_for(seconds(1) / 100);
    }
    world.run_for(seconds(5));
    assert_eq!(world.ask(client, Operation::DeleteTopic(TOPIC.into())), Ok(()));
}

#[test]
fn without_headroom_all_topics_can_be_deleted_one_after_the_other() {
    let (mut world, client) = start_with_shards(12);
    let names: Vec<String> = (0..20).map(|number| format!("{number:020}")).collect();
    for name in names.clone() {
        let topic = TopicChange { name, ..TopicChange::default() };
        assert_eq!(world.ask(client, Operation::CreateTopic(topic)), Ok(()));
    }
    // The log still has the creations, which a checkpoint must let go first.
    world.run_for(seconds(25));
    take_all_headroom(&mut world);
    for name in names {
        // The command repeats a refused deletion for this long.
        let end = world.now() + seconds(10);
        while let Err(code) = world.ask(client, Operation::DeleteTopic(name.clone())) {
            assert!(code == Code::Overloaded && world.now() < end, "a deletion is refused with {code:?}");
            world.run_for(seconds(1) / 100);
        }
    }
}

#[test]
fn one_node_without_room_holds_back_no_change_of_topics_and_survives_a_flood_of_them() {
    let (mut world, client) = start_with_shards(12);
    for _ in 0..20 {
        world.leave_free(C, world.free_bytes(C).min(RESERVE / 5));
        world.run_for(seconds(1) / 5);
    }
    for number in 0..10 {
        let topic = TopicChange { name: format!("{number:060}"), ..TopicChange::default() };
        assert_eq!(world.ask(client, Operation::CreateTopic(topic)), Ok(()));
    }
    for history in 1..100 {
        let change = TopicChange { name: TOPIC.into(), history: Some(history), ..TopicChange::default() };
        assert_eq!(world.ask(client, Operation::SetTopic(change)), Ok(()));
    }
    // A change of `history` is answered only after a pass, so these come faster.
    for limit in 1_000..1_400 {
        let change =
            TopicChange { name: TOPIC.into(), max_unread_messages: Some(limit), ..TopicChange::default() };
        assert_eq!(world.ask(client, Operation::SetTopic(change)), Ok(()));
    }
}

/// Ten topics here are about the most that a real cluster can have.
#[test]
fn without_headroom_a_node_with_very_many_shards_survives_the_deletion_of_a_topic() {
    let (mut world, client) = start_with_shards(96);
    for number in 0..10 {
        let topic = TopicChange { name: format!("{number:060}"), ..TopicChange::default() };
        assert_eq!(world.ask(client, Operation::CreateTopic(topic)), Ok(()));
        world.run_for(seconds(1));
    }
    world.run_for(seconds(25));
    take_all_headroom(&mut world);
    assert_eq!(world.ask(client, Operation::DeleteTopic(TOPIC.into())), Ok(()));
    world.run_for(seconds(5));
}

/// A deletion is small, so the turns last only with very many shards.
#[test]
fn while_shards_take_turns_at_a_deletion_its_topic_is_refused_and_others_are_served() {
    let (mut world, client) = start_with_shards(192);
    for number in 0..10 {
        let topic = TopicChange { name: format!("{number:060}"), ..TopicChange::default() };
        assert_eq!(world.ask(client, Operation::CreateTopic(topic)), Ok(()));
        world.run_for(seconds(1));
    }
    let other = Subject::new(&format!("{:060}", 0), "kept");
    send_to_each(&mut world, client, &[channels(1, 4).remove(0), other.clone()]);
    world.run_for(seconds(25));
    take_all_headroom(&mut world);
    let deletion = world.administer(client, Operation::DeleteTopic(TOPIC.into()));
    world.run_for(seconds(1));
    assert!(!world.has_ended(deletion));
    assert_eq!(world.inspect(client, &channels(1, 4)[0]).unwrap_err().code(), Code::UnknownTopic);
    world.inspect(client, &other).unwrap();
    world.outcome(deletion).unwrap();
}

fn create_ten_topics(world: &mut World, client: ClientId) {
    for number in 0..10 {
        let topic = TopicChange { name: format!("{number:060}"), ..TopicChange::default() };
        assert_eq!(world.ask(client, Operation::CreateTopic(topic)), Ok(()));
        world.run_for(seconds(1));
    }
}

/// A shard logs topics out of turn for a call that needs them, so here only the rate limit keeps the disks from filling.
#[test]
fn without_headroom_a_flood_of_changes_of_a_topic_that_every_shard_is_serving_leaves_room_for_a_delete() {
    let (mut world, client) = start_with_shards(24);
    create_ten_topics(&mut world, client);
    let shard_of = |it: &Subject| world.cluster().shard_of(TOPIC.as_bytes(), it.channel.as_bytes()).unwrap();
    let by_shard = BTreeMap::from_iter(channels(500, 4).into_iter().map(|it| (shard_of(&it), it)));
    let (channels, reader) = (Vec::from_iter(by_shard.into_values()), world.add_client());
    assert_eq!(channels.len(), 24);
    send_to_each(&mut world, reader, &channels);
    world.run_for(seconds(25));
    take_all_headroom(&mut world);
    for history in 1..300 {
        let change = TopicChange { name: TOPIC.into(), history: Some(history), ..TopicChange::default() };
        let change = world.administer(client, Operation::SetTopic(change));
        while !world.has_ended(change) {
            world.run_for(seconds(1) / 100);
            let reads =
                Vec::from_iter(channels.iter().map(|it| world.call(reader, it, None, Operation::Inspect)));
            reads.into_iter().for_each(|read| _ = world.outcome(read));
        }
    }
    world.run_for(seconds(5));
    assert_eq!(world.ask(client, Operation::DeleteTopic(TOPIC.into())), Ok(()));
}

#[test]
fn changes_of_topics_are_answered_while_more_keep_coming_than_the_shards_have_turns_for() {
    let (mut world, client) = start_with_shards(96);
    create_ten_topics(&mut world, client);
    world.run_for(seconds(25));
    let (mut unanswered, mut longest) = (Vec::new(), Duration::ZERO);
    for history in 1..75 {
        // The disks stay this short. Once the changes had made them nearly full, the next would rightly be refused.
        world.node_ids().into_iter().for_each(|node| world.leave_free(node, 4 * RESERVE));
        let change = TopicChange { name: TOPIC.into(), history: Some(history), ..TopicChange::default() };
        unanswered.push((world.now(), world.administer(client, Operation::SetTopic(change))));
        world.run_for(seconds(1) / 5);
        longest = longest.max(world.now() - unanswered[0].0);
        for (_, change) in Vec::from_iter(unanswered.extract_if(.., |(_, it)| world.has_ended(*it))) {
            world.outcome(change).unwrap();
        }
    }
    assert!(longest < seconds(3), "a change has waited for {longest:?}");
}

/// Another program leaves room for only a few copies of all topics' settings, which every shard must log again.
#[test]
fn a_topic_s_deletion_that_waits_for_room_is_made_once_there_is_room_and_harms_no_other_topic() {
    let (mut world, client) = start();
    let others = Vec::from_iter((0..20).map(|number| format!("{number:060}")));
    for name in &others {
        let topic = TopicChange { name: name.clone(), ..TopicChange::default() };
        assert_eq!(world.ask(client, Operation::CreateTopic(topic)), Ok(()));
    }
    let kept = [chat(), Subject::new(&others[0], "kept")];
    send_to_each(&mut world, client, &kept);
    world.run_for(seconds(25));
    for _ in 0..50 {
        world
            .node_ids()
            .into_iter()
            .for_each(|it| world.leave_free(it, world.free_bytes(it).min(RESERVE / 10)));
        world.run_for(seconds(1) / 5);
    }
    let delete = |world: &mut World| world.ask(client, Operation::DeleteTopic(TOPIC.into()));
    let first = delete(&mut world);
    assert!(
        matches!(first, Ok(()) | Err(Code::Overloaded | Code::Deadline | Code::Unavailable)),
        "{first:?}"
    );
    if first.is_err() {
        assert_status_explains(&world, SHARD, &[A, B, C].map(|node| (Cause::DiskFull, node)));
    }

    world.node_ids().into_iter().for_each(|node| world.resize_disk(node, DISK));
    world.run_for(seconds(5));
    let second = delete(&mut world);
    assert!(matches!(second, Ok(()) | Err(Code::UnknownTopic)), "{second:?}");
    let send = world.send(client, &channels(1, 4)[0], 1);
    assert_eq!(world.outcome(send).unwrap_err().code(), Code::UnknownTopic);
    send_to_each(
        &mut world,
        client,
        &Vec::from_iter(others.iter().enumerate().map(|(at, it)| Subject::new(it, &format!("new-{at}")))),
    );
    world.finish(&kept);
}
