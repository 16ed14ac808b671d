//! Sorting a long history by channel takes away the log's entries, so it waits until no replica needs those.

use runnel_client::TopicChange;
use runnel_client::protocol::Operation;
use runnel_sim::{ClientId, Setup, Subject, World};

use crate::cast::*;

fn with_small_segments(seed: u64) -> Setup {
    let mut setup = Setup::plain(3, seed);
    (setup.options.segment_bytes, setup.config.checkpoint_age) = (8 << 10, seconds(3));
    setup
}

fn converse_for_ten_seconds(world: &mut World, client: ClientId) {
    for _ in 0..50 {
        let send = |number| world.send(client, &Subject::new("default", &format!("chat-{number}")), 200);
        for send in Vec::from_iter((0..10).map(send)) {
            world.outcome(send).unwrap();
        }
        world.run_for(seconds(1) / 5);
    }
}

#[test]
fn nothing_is_sorted_while_a_member_is_away_and_it_needs_no_transfer_afterwards() {
    play_so_often(3, with_small_segments, |world, client| {
        let week = Some(7 * 24 * 3_600_000);
        let change = TopicChange { name: "default".into(), history: week, ..TopicChange::default() };
        assert_eq!(world.ask(client, Operation::SetTopic(change)), Ok(()));
        world.kill(C);
        converse_for_ten_seconds(world, client);
        assert_eq!([A, B].map(|node| world.store_counter(node, "segments_sorted").unwrap()), [0, 0]);

        world.start(C);
        converse_for_ten_seconds(world, client);
        assert_eq!(world.counter(C, "transfers"), 0);
        assert!([A, B, C].iter().all(|&node| world.store_counter(node, "segments_sorted").unwrap() >= 8));
    });
}
