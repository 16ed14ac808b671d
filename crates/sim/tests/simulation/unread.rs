//! The index's list of unread channels, by which a pool finds those that are no longer in memory. The simulator
//! also audits that list at every checkpoint.

use std::time::Duration;

use runnel_client::TopicChange;
use runnel_client::protocol::Operation;
use runnel_sim::{ClientId, Subject, Terms, World};

use crate::cast::*;

/// Sends a message to each of `count` channels, a checkpoint apart, and waits until only the index knows of them.
fn leave_unread(world: &mut World, client: ClientId, count: usize) {
    for number in 0..count {
        let send = world.send(client, &Subject::new("default", &format!("chat-{number}")), 100);
        world.outcome(send).unwrap();
        world.run_for(Duration::from_millis(300));
    }
    await_eviction(world, A);
}

fn assert_all_lent(world: &mut World, client: ClientId, group: &str, count: usize) {
    let worker = world.join_pool(client, Terms { room: count as u32, ..Terms::new("default", group) });
    world.run_until("every channel is lent", seconds(5), |world| world.worker(worker).loans.len() == count);
    world.leave_pool(worker);
}

#[test]
fn every_unread_channel_is_lent_after_a_compaction() {
    play_on(with_short_memory, |world, client| {
        leave_unread(world, client, 20);
        assert_all_lent(world, client, GROUP, 20);
    });
}

#[test]
fn every_unread_channel_is_lent_to_a_group_that_is_added_later() {
    play_on(with_short_memory, |world, client| {
        leave_unread(world, client, 3);
        let change =
            TopicChange { name: "default".into(), add_groups: vec!["late".into()], ..Default::default() };
        world.ask(client, Operation::SetTopic(change)).unwrap();
        assert_all_lent(world, client, "late", 3);
    });
}

#[test]
fn every_unread_channel_is_lent_by_a_rebuilt_replica() {
    play_on(with_short_memory, |world, client| {
        leave_unread(world, client, 3);
        assert!(world.wipe(A));
        world.heal();
        world.await_whole();
        world.run_until("A leads again", seconds(20), |world| world.leader(SHARD) == Some(A));
        assert_all_lent(world, client, GROUP, 3);
    });
}

#[test]
fn a_channel_that_is_loaded_and_read_is_no_longer_listed_as_unread() {
    play_on(with_short_memory, |world, client| {
        let position = world.sent(client);
        await_eviction(world, A);
        let hold = world.attached(client);
        world.committed(hold, position);
        // The audit of the next checkpoint fails if the channel is still listed.
        world.run_for(seconds(1));
    });
}
