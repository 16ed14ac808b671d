//! Every machine reboots, and the clocks may then show any time. The gap must destroy nothing.

use std::time::Duration;

use runnel_client::protocol::{Operation, Suspension};
use runnel_client::wire::form::Expiry;
use runnel_client::wire::{Append, Form};
use runnel_client::{Reply, Start};
use runnel_sim::{ClientId, EPOCH, Subject, World};

use crate::cast::*;
use crate::leaps::{DAY_MS, step_clocks, suspend, unjudged};

/// Reboots every machine, with clocks that are out by so many milliseconds.
fn reboot(world: &mut World, error: i64) {
    let all = world.node_ids();
    all.iter().for_each(|&node| world.cut_power(node));
    step_clocks(world, &all, error);
    all.iter().for_each(|&node| world.start(node));
    world.await_whole();
    world.run_for(seconds(3));
}

/// Makes a stream with one message.
pub fn stream(world: &mut World, client: ClientId, name: &str, form: Form) -> Subject {
    let (stream, create) = (Subject::new("streams", name), Append { form: Some(form), ..Append::default() });
    let create = world.call(client, &stream, None, |it| Operation::Append(it, Box::new(create)));
    world.outcome(create).unwrap();
    let send = world.send(client, &stream, 1);
    world.outcome(send).unwrap();
    stream
}

fn expiring_at(moment: Duration) -> Form {
    Form { expiry: Some(Expiry::ExpiresAt((EPOCH + moment).as_millis() as u64)), ..Form::default() }
}

pub fn has_message(world: &mut World, client: ClientId, stream: &Subject) -> bool {
    let read = world.call(client, stream, None, |it| Operation::Read(it, Start::Oldest, 9));
    matches!(world.outcome(read), Ok(Reply::Page(page)) if page.messages.len() == 1)
}

#[test]
fn a_boot_with_fast_clocks_ends_no_lifetime() {
    for (nodes, errors) in [(1, [400 * DAY_MS, 0]), (3, [400 * DAY_MS, 0]), (3, [200_000, 400_000])] {
        unjudged(nodes, |world, client| {
            let ends = world.now() + seconds(60);
            let ttl = Form { expiry: Some(Expiry::Ttl(60_000)), ..Form::default() };
            let ttl = stream(world, client, "ttl", ttl);
            let timed = stream(world, client, "timed", expiring_at(ends));
            let plain = stream(world, client, "plain", Form { abandon_after: 60_000, ..Form::default() });
            for error in errors {
                reboot(world, error);
                for stream in [&ttl, &timed, &plain] {
                    assert!(has_message(world, client, stream), "{stream:?} is lost");
                }
                assert!(!world.inspect(client, &plain).unwrap().form.unwrap().closed);
            }
            world.run_for(ends - seconds(1) - world.now());
            assert!(world.inspect(client, &timed).unwrap().exists);
            world.run_for(seconds(40));
            for stream in [&ttl, &timed] {
                assert!(!world.inspect(client, stream).unwrap().exists, "{stream:?} outlives its time");
            }
        });
    }
}

#[test]
fn a_reboot_keeps_the_date_of_a_channel_s_last_activity() {
    unjudged(3, |world, client| {
        let plain = stream(world, client, "plain", Form::default());
        let active_at = |world: &mut World| world.inspect(client, &plain).unwrap().active_at;
        let before = active_at(world);
        for error in [0, 40 * DAY_MS] {
            reboot(world, error);
            assert_eq!(active_at(world), before);
        }
        let send = world.send(client, &plain, 1);
        world.outcome(send).unwrap();
        let sent = active_at(world);
        assert!(sent > before + 40 * DAY_MS as u64);
        reboot(world, 0);
        assert_eq!(active_at(world), sent);
    });
}

#[test]
fn the_quiet_time_before_a_reboot_counts_towards_expiry() {
    // The node that is down first has saved an older time, and leads some of the shards again.
    for (nodes, error) in [(1, 0), (3, 0), (3, 40 * DAY_MS)] {
        unjudged(nodes, |world, client| {
            let ends = world.now() + seconds(300);
            let ttl = Form { expiry: Some(Expiry::Ttl(300_000)), ..Form::default() };
            let streams =
                Vec::from_iter((0..8).map(|it| stream(world, client, &it.to_string(), ttl.clone())));
            if nodes > 1 {
                world.cut_power(A);
            }
            world.run_for(seconds(230));
            let off_at = world.now();
            reboot(world, error);
            let gap = world.now() - seconds(3) - off_at;
            world.run_for(ends - seconds(1) - world.now());
            assert!(streams.iter().all(|it| world.inspect(client, it).unwrap().exists));
            world.run_for(gap + seconds(10));
            assert!(!streams.iter().any(|it| world.inspect(client, it).unwrap().exists));
        });
    }
}

#[test]
fn a_second_boot_with_the_same_fast_clocks_ends_no_stream_that_was_made_in_between() {
    unjudged(1, |world, client| {
        world.sent(client);
        reboot(world, 40 * DAY_MS);
        reboot(world, 0);
        let timed = stream(world, client, "timed", expiring_at(world.now() + seconds(60)));
        reboot(world, 40 * DAY_MS);
        assert!(has_message(world, client, &timed));
    });
}

#[test]
fn a_gap_ends_nothing_whichever_node_has_lost_its_disk_and_takes_the_time_first() {
    for wiped in [A, B, C] {
        unjudged(3, |world, client| {
            let timed = stream(world, client, "timed", expiring_at(world.now() + seconds(60)));
            world.run_for(seconds(2));
            assert!(world.wipe(wiped));
            reboot(world, 40 * DAY_MS);
            assert!(has_message(world, client, &timed));
        });
    }
}

#[test]
fn a_suspension_for_a_duration_keeps_its_length_through_a_long_gap() {
    unjudged(3, |world, client| {
        let message = world.sent(client);
        suspend(world, client, &chat(), Suspension::For(seconds(30)));
        reboot(world, 40 * DAY_MS);
        let hold = world.attached(client);
        world.run_for(seconds(15));
        assert_eq!(world.hold(hold).taken, []);
        world.run_for(seconds(15));
        assert_eq!(world.hold(hold).taken, [message]);
    });
}

/// A gap begins a recount, as it does after a restore.
#[test]
fn status_counts_every_channel_while_a_gap_has_them_counted_again() {
    unjudged(1, |world, client| {
        for name in ["a", "b", "c"] {
            let send = world.send(client, &Subject::new("default", name), 10);
            world.outcome(send).unwrap();
        }
        let census = |world: &World| world.status(A).unwrap().topics.remove(0);
        let before = census(world);
        assert_eq!(before.channels, 3);
        world.run_for(seconds(3));
        world.cut_power(A);
        world.run_for(seconds(60));
        world.start(A);
        world.run_until("a recount begins", seconds(10), |world| census(world).is_incomplete);
        world.run_until("the recount ends", seconds(10), |world| {
            let told = census(world);
            assert_eq!((told.channels, told.unread_bytes), (before.channels, before.unread_bytes));
            !told.is_incomplete
        });
    });
}
