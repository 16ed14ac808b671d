//! Nodes that act on a description which is out of date.

use runnel_client::protocol::Operation;
use runnel_client::{NodeId, ShardId};
use runnel_sim::Setup;

use crate::cast::*;

#[test]
fn a_leader_that_has_not_heard_of_a_move_does_not_undo_it() {
    play_on(
        |seed| {
            let mut setup = Setup { shards: 4, ..Setup::plain(6, seed) };
            setup.config.calm = seconds(60);
            setup
        },
        |world, client| {
            let (shard, [leader, heir, going]) = (ShardId(4), [4, 5, 6].map(NodeId));
            assert_eq!(world.cluster().shard(shard).unwrap().nodes, [4, 5, 6]);
            [heir, going].into_iter().for_each(|node| world.withhold_descriptions(node));
            assert_eq!(world.ask(client, Operation::DrainNode(going)), Ok(()));
            world.run_until("the shard has moved", seconds(20), |world| {
                !world.cluster().shard(shard).unwrap().is_on(going)
            });

            // The node that it has left still has its replica, and deletes it when it hears.
            world.kill(leader);
            world.run_until("its heir leads", seconds(20), |world| world.leader(shard) == Some(heir));
            world.run_for(seconds(3));
        },
    );
}

#[test]
fn a_dead_node_returns_empty_and_reaches_none_of_the_nodes_that_it_knew() {
    play(3, |world, client| {
        world.sent(client);
        world.set_least_heal_after();
        world.take_away(C);
        (0..3).for_each(|_| _ = world.joined(""));
        for known in [A, B] {
            assert_eq!(world.ask(client, Operation::DrainNode(known)), Ok(()));
        }
        world.run_until("they are emptied", seconds(30), |world| {
            [A, B, C].into_iter().all(|node| world.cluster().is_emptied(node))
        });

        // Its new witnesses know nothing of the runs that A and B remember.
        [A, B].into_iter().for_each(|known| world.cut(known, C));
        assert!(world.bring_back(C) && world.wipe(C));
        world.start(C);
        world.run_until("it is taken back", seconds(10), |world| !world.cluster().member(C).unwrap().dead);
        world.heal();
        world.await_rest();
    });
}

#[test]
fn an_empty_disk_hears_of_its_leaders_from_heartbeats_that_the_time_has_overtaken() {
    play(3, |world, client| {
        world.sent(client);
        assert!(world.wipe(C));
        for leader in [A, B] {
            world.queue_link(leader, C, seconds(1) / 2);
        }
        world.run_for(seconds(2));
        world.start(C);
        world.run_until("C is being rebuilt", seconds(10), |world| {
            world.status(C).is_some_and(|status| !status.replicas.is_empty())
        });
    });
}

#[test]
fn an_empty_disk_that_began_a_run_under_the_founding_description_is_not_set_aside() {
    play(2, |world, client| {
        let founding = world.back_up(A);
        (0..3).for_each(|_| _ = world.joined(""));
        world.removed(client, B);
        world.kill(A);
        world.start(A);
        world.await_rest();

        // A's one witness of that time has been removed and is empty too, so A begins a run that it has had before.
        assert!(world.wipe(A));
        for other in world.member_ids().into_iter().filter(|&node| node != A) {
            [A, B].into_iter().for_each(|founder| world.cut(other, founder));
        }
        world.run_for(seconds(1));
        for founder in [A, B] {
            world.stand_in(founder, &founding);
            world.start(founder);
        }
        // Without a leader in reach, an empty disk begins a run only at an operator's word.
        world.run_for(seconds(1));
        world.vouch_for_empty_disk(A);
        world.run_until("A has begun a run", seconds(4), |world| {
            !world.status(A).unwrap().replicas.is_empty()
        });

        // The members remember a higher run. The simulator fails the script if A takes its disk for an old one.
        world.heal();
        world.await_rest();
    });
}
