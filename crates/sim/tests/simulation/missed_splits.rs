//! A replica that has missed a split must not keep either half from its majority.

use runnel_client::protocol::Operation;
use runnel_proto::wire::ReplicaStatus;
use runnel_proto::{NodeId, ShardId};
use runnel_sim::{ClientId, Setup, Subject, World};

use crate::cast::*;

const UPPER: ShardId = ShardId(2);
const TOP: ShardId = ShardId(3);

fn replica(world: &World, node: NodeId, shard: ShardId) -> Option<ReplicaStatus> {
    world.status(node)?.replicas.into_iter().find(|it| it.shard == shard.0)
}

fn subject_in_quarter(quarter: u32) -> Subject {
    let mut names = (0..).map(|number| format!("name-{number}"));
    let name = names.find(|name| runnel_proto::name::hash(b"", name.as_bytes()) >> 30 == quarter);
    Subject::new("default", &name.unwrap())
}

fn send_to_all_quarters(world: &mut World, client: ClientId) {
    for quarter in 0..4 {
        let send = world.send(client, &subject_in_quarter(quarter), 100);
        world.outcome(send).unwrap_or_else(|error| panic!("quarter {quarter} does not serve: {error:?}"));
    }
}

fn split_without_c(world: &mut World, client: ClientId) {
    world.kill(C);
    world.ask(client, Operation::SplitShard(SHARD)).unwrap();
    world.run_for(seconds(5));
    send_to_all_quarters(world, client);
    // The upper half then takes longer to copy than the lower.
    for _ in 0..40 {
        let send = world.send(client, &subject_in_quarter(2), 512 << 10);
        world.outcome(send).unwrap();
    }
}

#[test]
fn a_replica_that_has_passed_its_id_on_helps_to_commit_that_split() {
    play_so_often(
        12,
        |seed| Setup::plain(5, seed),
        |world, client| {
            split_without_c(world, client);
            // After a restart, a log begins at its checkpoint.
            for node in [A, B] {
                world.kill(node);
                world.start(node);
                world.run_for(seconds(3));
            }
            let leader = world.leader(UPPER).unwrap();
            let follower = if leader == A { B } else { A };
            // The follower must not hear of the commit, and C must get no copy of the upper half.
            world.slow_link(leader, follower, seconds(1) / 10);
            world.slow_link(leader, C, seconds(1) / 5);
            world.administer(client, Operation::SplitShard(UPPER));
            world
                .run_until("the leader has split", seconds(10), |world| world.counter(leader, "splits") == 1);
            world.cut_power(follower);
            world.run_for(seconds(1));
            world.start(C);
            world.run_until("C has passed its id on", seconds(30), |world| replica(world, C, TOP).is_some());
            world.kill(leader);
            world.start(follower);
            world.run_for(seconds(10));
            send_to_all_quarters(world, client);
        },
    );
}

#[test]
fn a_replica_that_was_removed_from_the_lower_half_votes_in_the_upper() {
    play_so_often(
        12,
        |seed| Setup::plain(5, seed),
        |world, client| {
            split_without_c(world, client);
            world.set_least_heal_after();
            let remover = |world: &World| {
                let has_removed = |it: ReplicaStatus| !it.voters.contains(&C.0) && it.going.is_empty();
                [A, B].into_iter().find(|&node| replica(world, node, SHARD).is_some_and(has_removed))
            };
            world.run_until("the lower half has removed C", seconds(60), |world| remover(world).is_some());
            // The move cannot end while this voter does not know of that.
            world.cut_power(if remover(world) == Some(A) { B } else { A });
            world.start(C);
            world.run_for(seconds(10));
            send_to_all_quarters(world, client);
        },
    );
}
