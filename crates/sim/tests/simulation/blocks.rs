//! Each replica packs a channel's messages into blocks of its own, and needs no other's to be cut alike.

use runnel_client::protocol::Operation;
use runnel_client::{Message, NodeId, Reply, Start, TopicChange};
use runnel_sim::{ClientId, Damage, Setup, Subject, World};

use crate::cast::*;

const CHANNELS: usize = 4;
/// How every zstd frame begins.
const FRAME: &[u8] = &[0x28, 0xb5, 0x2f, 0xfd];

fn answers() -> [Subject; CHANNELS] {
    std::array::from_fn(|number| Subject::new("default", &format!("answer-{number}")))
}

fn with_small_segments(seed: u64) -> Setup {
    let mut setup = Setup::plain(3, seed);
    (setup.options.segment_bytes, setup.config.checkpoint_age) = (8 << 10, seconds(2));
    setup
}

fn read(world: &mut World, client: ClientId) -> [Vec<Message>; CHANNELS] {
    answers().map(|subject| {
        let read = world.call(client, &subject, None, |channel| Operation::Read(channel, Start::Oldest, 0));
        match world.outcome(read) {
            Ok(Reply::Page(page)) => page.messages,
            other => panic!("{other:?}"),
        }
    })
}

/// Streams until every node has packed some messages, and gives all of them.
fn pack(world: &mut World, client: ClientId) -> [Vec<Message>; CHANNELS] {
    let week = Some(7 * 24 * 3_600_000);
    let change = TopicChange { name: "default".into(), history: week, ..TopicChange::default() };
    assert_eq!(world.ask(client, Operation::SetTopic(change)), Ok(()));
    for _ in 0..40 {
        let subjects = answers().into_iter().cycle().take(5 * CHANNELS);
        for send in Vec::from_iter(subjects.map(|subject| world.send(client, &subject, 100))) {
            world.outcome(send).unwrap();
        }
        world.run_for(seconds(1) / 4);
    }
    assert!([A, B, C].iter().all(|&node| world.store_counter(node, "packed_messages").unwrap() >= 200));
    read(world, client)
}

fn await_repair(world: &mut World, node: NodeId) {
    let is_repaired = |world: &mut World| {
        world.gauge(node, "repaired_messages") >= 200 && world.gauge(node, "missing_messages") == 0
    };
    world.run_until("the blocks are repaired", seconds(60), is_repaired);
}

#[test]
fn a_leader_s_damaged_blocks_are_repaired_from_a_rebuilt_replica_after_a_split_while_the_third_is_down() {
    for damage in [Damage::Flip, Damage::ZeroSector, Damage::BadSector] {
        play_so_often(4, with_small_segments, |world, client| {
            let messages = pack(world, client);
            world.kill(B);
            assert!(world.wipe(B));
            world.start(B);
            world.await_whole();
            assert!(world.store_counter(B, "blocks_written").unwrap() > 0);
            world.ask(client, Operation::SplitShard(SHARD)).unwrap();
            world.run_for(seconds(10));

            world.kill(C);
            world.harms_any_disk = true;
            assert!(world.damage_each_copy(A, FRAME, damage));
            assert!(read(world, client) == messages);
            await_repair(world, A);
            world.cut_power(A);
            world.start(A);
            world.start(C);
            world.await_whole();
            assert!(read(world, client) == messages);
        });
    }
}
