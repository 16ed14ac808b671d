//! What must wait for a sync. A disk that hangs makes the wait long enough to be seen.

use std::time::Duration;

use runnel_client::NodeId;
use runnel_model::config::UNWITNESSED;
use runnel_sim::Setup;

use crate::cast::*;

#[test]
fn a_send_is_not_answered_until_a_follower_has_synced_it() {
    play(3, |world, client| {
        world.sent(client);
        [B, C].into_iter().for_each(|follower| world.hang_disk(follower));
        let send = world.send(client, &chat(), 100);
        world.run_for(Duration::from_millis(100));
        assert!(!world.has_ended(send));
        world.release_disk(B);
        world.outcome(send).unwrap();
    });
}

#[test]
fn a_leader_reads_no_message_that_only_its_followers_have_written() {
    let setup = |seed| {
        let mut setup = Setup::plain(3, seed);
        // A place in a segment that does not exist yet would pass for one that has been reclaimed.
        setup.options.segment_bytes = 16 << 20;
        setup
    };
    play_on(setup, |world, client| {
        world.sent(client);
        let hold = world.attached(client);
        world.stall(hold);
        for _ in 0..4 {
            let send = world.send(client, &chat(), 64 << 10);
            world.outcome(send).unwrap();
        }

        // The hold's window is full, so the next messages must be read back. The first keeps A's log busy, so that
        // the write of the second has not even begun when the disk goes on.
        world.hang_disk(A);
        world.sent(client);
        let unwritten = world.sent(client);
        world.go_on(hold);
        world.run_for(Duration::from_millis(20));
        world.release_disk(A);
        world.await_message(hold, unwritten);
    });
}

#[test]
fn a_node_stops_confirming_when_its_witnesses_stop_recording() {
    play(5, |world, client| {
        world.sent(client);
        // Of B's four witnesses only A still hears it, and A needs B for every commit.
        [(B, C), (B, D), (B, NodeId(5)), (A, C)].into_iter().for_each(|(from, to)| world.cut(from, to));
        world.sent(client);
        world.run_for(2 * UNWITNESSED);

        let send = world.send(client, &chat(), 100);
        world.run_for(Duration::from_millis(100));
        assert!(!world.has_ended(send));
        world.heal();
        world.outcome(send).unwrap();
    });
}
