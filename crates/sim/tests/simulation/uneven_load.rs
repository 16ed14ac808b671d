//! The controller relieves the leader of a hot shard, and what it has decided outlasts faults.

use std::time::Duration;

use runnel_client::protocol::Operation;
use runnel_client::{NodeId, ShardId};
use runnel_model::config::Config;
use runnel_sim::{ClientId, Setup, Subject, World};
use runnel_store::Options;

use crate::cast::*;

const SHARDS: u32 = 6;
/// In each step every shard gets a message, and a hot one several.
const STEP: Duration = Duration::from_millis(50);
const HOT_SENDS: usize = 5;

fn play_with_shards(script: impl Fn(&mut World, ClientId)) {
    let config = Config { balance_rate: 10, ..Config::default() };
    let setup = |seed| Setup {
        options: Options::default(),
        zones: 3,
        shards: SHARDS,
        config: config.clone(),
        ..Setup::plain(3, seed)
    };
    play_so_often(2, setup, script);
}

fn load_for(world: &mut World, client: ClientId, hot: Option<ShardId>, span: Duration) {
    let channels = Vec::from_iter(world.cluster().owners().map(|shard| (shard, channel_in(world, shard))));
    for _ in 0..span.div_duration_f64(STEP) as u32 {
        for (shard, channel) in &channels {
            for _ in 0..if Some(*shard) == hot { HOT_SENDS } else { 1 } {
                world.send(client, channel, 30);
            }
        }
        world.run_for(STEP);
    }
}

fn channel_in(world: &World, shard: ShardId) -> Subject {
    let mut channels = (0..).map(|number| Subject::new("default", &format!("load-{number}")));
    channels
        .find(|it| world.cluster().shard_of(it.topic.as_bytes(), it.channel.as_bytes()) == Some(shard))
        .unwrap()
}

fn leaders(world: &World) -> Vec<Option<NodeId>> {
    world.cluster().owners().map(|shard| world.leader(shard)).collect()
}

fn led_by(world: &World, node: NodeId) -> usize {
    leaders(world).into_iter().filter(|&leader| leader == Some(node)).count()
}

#[test]
fn a_hot_shard_s_leader_gives_its_other_shard_away_and_restarts_do_not_undo_that() {
    play_with_shards(|world, client| {
        let even = leaders(world);
        load_for(world, client, Some(SHARD), seconds(6));
        load_for(world, client, None, seconds(12));
        assert_eq!(leaders(world), even, "a burst has moved a leader");

        load_for(world, client, Some(SHARD), seconds(14));
        let relieved = leaders(world);
        assert_eq!((world.leader(SHARD), led_by(world, A)), (Some(A), 1));
        assert_eq!(even.iter().zip(&relieved).filter(|(before, after)| before != after).count(), 1);

        for node in [A, B, C] {
            world.kill(node);
            world.run_for(seconds(2));
            world.start(node);
            world.run_for(seconds(15));
        }
        world.await_rest();
        assert_eq!(leaders(world), relieved);

        load_for(world, client, None, seconds(45));
        assert_eq!([A, B, C].map(|node| led_by(world, node)), [2; 3]);
    });
}

#[test]
fn no_leader_is_placed_by_load_on_a_reluctant_node_or_on_one_that_stands_in_for_it() {
    play_with_shards(|world, client| {
        let placed = |world: &World| Vec::from_iter(world.cluster().shards.iter().map(|it| it.nodes[0]));
        let before = placed(world);
        assert_eq!(world.ask(client, Operation::DrainZone("zone-1".into())), Ok(()));
        world.run_for(seconds(5));
        assert_eq!(led_by(world, B), 0);
        load_for(world, client, Some(SHARD), seconds(20));
        assert_eq!(placed(world), before);

        assert_eq!(world.ask(client, Operation::UndrainZone("zone-1".into())), Ok(()));
        load_for(world, client, Some(SHARD), seconds(20));
        assert_eq!(led_by(world, A), 1);
    });
}
