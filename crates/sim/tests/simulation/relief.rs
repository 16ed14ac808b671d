//! A node whose share of CPU can't carry its shards gives up as many as it must, and only to nodes that have room.

use std::time::Duration;

use rayon::prelude::*;
use runnel_client::{NodeId, ShardId};
use runnel_sim::{ClientId, Setup, Subject, World};
use runnel_store::Options;

use crate::cast::*;

const LONG_WAIT: Duration = Duration::from_millis(45);

const fn millis(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// Nine nodes in three zones. All of the load is for the four shards that A leads at first.
struct Scene {
    world: World,
    client: ClientId,
    shards: Vec<ShardId>,
    subjects: Vec<Subject>,
}

impl Scene {
    fn play(seed: u64, script: impl FnOnce(&mut Scene)) {
        let setup = Setup { options: Options::default(), zones: 3, shards: 36, ..Setup::plain(9, seed) };
        let mut world = World::ready(setup);
        let (client, cluster) = (world.add_client(), world.cluster().clone());
        let own = cluster.shards[1..].iter().filter(|shard| shard.nodes[0] == A.0);
        let shards = Vec::from_iter(own.map(|shard| ShardId(shard.id)));
        let channels_of = |&shard: &ShardId| {
            let cluster = &cluster;
            let names = (0..).map(|number| format!("load-{number}"));
            names.filter(move |name| cluster.shard_of(b"default", name.as_bytes()) == Some(shard)).take(10)
        };
        let subjects =
            shards.iter().flat_map(channels_of).map(|name| Subject::new("default", &name)).collect();
        let mut scene = Scene { world, client, shards, subjects };
        scene.load_until("A leads four shards", seconds(15), |scene| scene.led_by(A) == 4);
        scene.load_for(seconds(2));
        script(&mut scene);
        scene.world.finish(&scene.subjects);
    }

    /// Three sends a millisecond, so that a node with one of the shards is busy.
    fn load_for(&mut self, span: Duration) {
        for step in 0..span.as_millis() as usize / 5 {
            for send in 15 * step..15 * (step + 1) {
                self.world.send(self.client, &self.subjects[7 * send % self.subjects.len()], 10);
            }
            self.world.run_for(millis(5));
        }
    }

    #[track_caller]
    fn load_until(&mut self, what: &str, limit: Duration, is_done: impl Fn(&Scene) -> bool) {
        let end = self.world.now() + limit;
        while !is_done(self) {
            assert!(self.world.now() < end, "it never happened that {what}");
            self.load_for(millis(40));
        }
    }

    fn led_by(&self, node: NodeId) -> usize {
        self.shards.iter().filter(|&&shard| self.world.leader(shard) == Some(node)).count()
    }

    /// The node that comes second in the first of A's shards.
    fn successor(&self) -> NodeId {
        NodeId(self.world.cluster().shard(self.shards[0]).unwrap().nodes[1])
    }
}

#[test]
fn an_overburdened_node_gives_up_shards_until_its_input_no_longer_waits_and_gets_them_back() {
    Scene::play(0, |scene| {
        scene.world.delay_workers(A, LONG_WAIT, 0.45);
        scene.load_until("a shard has left", seconds(2), |scene| scene.led_by(A) == 3);
        scene.load_until("another has left", seconds(1), |scene| scene.led_by(A) == 2);
        scene.world.delay_workers(A, millis(4), 0.45);
        scene.load_for(seconds(3));
        assert_eq!((scene.led_by(A), scene.world.gauge(A, "short_of_cpu")), (2, 1));
        assert!(scene.world.node_ids().into_iter().all(|node| node == A || scene.led_by(node) <= 1));
        scene.world.run_for(seconds(15));
        assert_eq!((scene.led_by(A), scene.world.gauge(A, "short_of_cpu")), (4, 0));
    });
}

#[test]
fn a_node_leads_nothing_while_its_host_takes_much_more_of_its_cores_than_its_peers_lose() {
    Scene::play(0, |scene| {
        // The nodes report each change one after another, within a second.
        for share in [0.05, 0.6, 0.05] {
            for node in scene.world.node_ids() {
                scene.world.report_steal(node, share);
                scene.load_for(millis(110));
            }
            scene.load_for(seconds(1));
        }
        assert!(scene.world.node_ids().into_iter().all(|node| scene.world.gauge(node, "short_of_cpu") == 0));
        scene.world.report_steal(A, 0.24);
        scene.load_for(seconds(2));
        assert_eq!((scene.led_by(A), scene.world.gauge(A, "short_of_cpu")), (4, 0));

        scene.world.report_steal(A, 0.4);
        scene.load_until("all shards have left", seconds(6), |scene| scene.led_by(A) == 0);
        scene.world.run_for(seconds(30));
        assert_eq!(scene.led_by(A), 0);
        scene.world.report_steal(A, 0.1);
        scene.world.run_for(seconds(15));
        assert_eq!((scene.led_by(A), scene.world.gauge(A, "short_of_cpu")), (4, 0));
    });
}

#[test]
fn a_node_whose_workers_run_all_the_time_keeps_its_load() {
    Scene::play(0, |scene| {
        scene.world.delay_workers(A, LONG_WAIT, 0.95);
        scene.load_for(seconds(4));
        assert_eq!(scene.led_by(A), 4);
    });
}

#[test]
fn no_shard_goes_to_a_strained_node_for_relief_or_for_balance() {
    Scene::play(0, |scene| {
        let strained = scene.successor();
        scene.world.delay_workers(strained, LONG_WAIT, 0.95);
        scene.world.delay_workers(A, LONG_WAIT, 0.45);
        scene.load_until("all shards have left", seconds(6), |scene| scene.led_by(A) == 0);
        assert_eq!(scene.led_by(strained), 0);

        scene.world.delay_workers(A, LONG_WAIT, 0.95);
        scene.world.run_for(seconds(20));
        assert_eq!(
            (scene.led_by(A), scene.led_by(strained), scene.world.gauge(A, "short_of_cpu")),
            (0, 0, 0)
        );
    });
}

/// The judge checks every promise at the end of each play.
#[test]
fn a_fault_of_either_side_at_any_moment_of_a_relief_breaks_no_promise() {
    type Fault = fn(&mut World, NodeId);
    let faults: [Fault; 8] = [
        World::kill,
        World::cut_power,
        World::pause,
        World::isolate,
        World::hang_disk,
        |world, node| world.slow_links(Some(node), millis(150)),
        |world, node| world.lose_packets(node, 10),
        |world, node| world.slow_worker(node, Some(millis(60))),
    ];
    let cases = Vec::from_iter(faults.into_iter().flat_map(|fault| [(fault, true), (fault, false)]));
    cases.into_par_iter().enumerate().for_each(|(index, (fault, hits_giver))| {
        Scene::play(index as u64, |scene| {
            let before = scene.world.counter(A, "handovers");
            scene.world.delay_workers(A, LONG_WAIT, 0.45);
            while scene.world.counter(A, "handovers") == before {
                assert!(scene.world.now().as_secs() < 60, "no handover has begun");
                scene.load_for(millis(5));
            }
            scene.world.run_for(millis(index as u64 % 3));
            let victim = if hits_giver { A } else { scene.successor() };
            fault(&mut scene.world, victim);
            scene.load_for(seconds(2));
            scene.world.delay_workers(A, Duration::ZERO, 0.0);
            scene.world.heal();
            scene.world.sent(scene.client);
        });
    });
}
