//! The stories of a cluster that grows, shrinks and heals.

use std::time::Duration;

use runnel_client::diagnosis::{Cause, Diagnosis};
use runnel_client::protocol::Operation;
use runnel_client::{Code, NodeId, ShardId};
use runnel_proto::wire::Shard;
use runnel_sim::{Setup, Subject, World};

use crate::cast::*;

#[test]
fn a_single_node_grows_to_three_and_can_then_be_lost() {
    play(1, |world, client| {
        let hold = world.attached(client);
        let first = world.sent(client);
        (0..2).for_each(|_| _ = world.joined(""));
        world.await_rest();

        assert!(world.destroy(A));
        let second = world.sent(client);
        world.await_message(hold, second);
        assert_eq!(second, first.next());
        world.set_least_heal_after();
        world.await_rest();
    });
}

#[test]
fn a_node_is_not_drained_or_removed_while_it_is_needed() {
    play(3, |world, client| {
        assert_eq!(world.ask(client, Operation::DrainNode(A)), Err(Code::Unsafe));
        world.joined("");
        assert_eq!(world.ask(client, Operation::RemoveNode(A)), Err(Code::Unsafe));
        world.kill(D);
        assert_eq!(world.ask(client, Operation::DrainNode(A)), Ok(()));
        assert_eq!(world.ask(client, Operation::RemoveNode(A)), Err(Code::Unsafe));

        world.start(D);
        world.removed(client, A);
        assert_eq!(world.ask(client, Operation::UndrainNode(A)), Err(Code::UnknownNode));
    });
}

#[test]
fn a_holder_follows_its_channel_while_every_founder_is_replaced() {
    play(3, |world, client| {
        let hold = world.attached(client);
        let mut sent = vec![world.sent(client)];
        for founder in [A, B, C] {
            world.joined("");
            world.removed(client, founder);
            sent.push(world.sent(client));
            world.committed(hold, sent[sent.len() - 1]);
        }
        world.await_rest();
        assert_eq!(world.node_ids(), [D, NodeId(5), NodeId(6)]);
        assert!(sent.windows(2).all(|pair| pair[1] == pair[0].next()));
    });
}

#[test]
fn a_client_that_slept_through_the_replacing_of_every_node_finds_them_by_one_address() {
    play(3, |world, sleeper| {
        let hold = world.attached(sleeper);
        world.freeze(sleeper);
        let (operator, address) = (world.add_client(), world.address_of(B));
        for founder in [A, B, C] {
            world.joined("");
            world.removed(operator, founder);
        }
        world.run_until("they have stopped", seconds(5), |world| world.node_ids().len() == 3);
        assert!(world.join(&address, ""));
        world.await_rest();
        assert_eq!(world.node_at(&address), Some(NodeId(7)));

        let message = world.sent(operator);
        world.thaw(sleeper);
        world.await_message(hold, message);
    });
}

#[test]
fn a_dead_node_is_rebuilt_elsewhere_and_returns_with_its_own_disk_an_older_or_an_empty_one() {
    for disk in ["own", "older", "empty"] {
        play(4, |world, client| {
            world.set_least_heal_after();
            world.copy_disk(A);
            world.sent(client);
            world.run_for(seconds(2));
            world.sent(client);
            world.take_away(A);
            world.run_until("A is given up", seconds(20), |world| world.cluster().is_emptied(A));
            let last = world.sent(client);

            assert!(world.bring_back(A));
            assert!(disk == "own" || if disk == "older" { world.roll_back(A) } else { world.wipe(A) });
            world.start(A);
            world.await_rest();
            assert_eq!(world.last(client), Some(last));
        });
    }
}

#[test]
fn two_removed_nodes_come_back_with_a_client_of_their_time_and_can_do_nothing() {
    play(3, |world, client| {
        let stale = world.add_client();
        let first = world.sent(stale);
        world.freeze(stale);
        world.set_least_heal_after();
        for founder in [A, B] {
            world.joined("");
            world.await_rest();
            world.take_away(founder);
            world.removed(client, founder);
        }
        assert_eq!(world.sent(client), first.next());

        // They are two of the three voters that A knows of.
        for (old, member) in [A, B].into_iter().flat_map(|old| [C, D, NodeId(5)].map(|member| (old, member)))
        {
            world.cut(member, old);
            world.stall_answers(stale, member);
        }
        [A, B].into_iter().for_each(|old| assert!(world.bring_back(old)));
        [A, B].into_iter().for_each(|old| world.start(old));
        world.run_for(seconds(1));
        [A, B].into_iter().for_each(|old| world.vouch(old));
        world.thaw(stale);
        world.set_deadline(stale, seconds(8));
        let send = world.send(stale, &chat(), 100);
        assert!(world.outcome(send).is_err());

        world.heal();
        world.run_until("they know that they were removed", seconds(5), |world| world.node_ids().len() == 3);
    });
}

#[test]
fn once_a_move_is_over_any_node_may_be_lost() {
    for lost in [B, C, D] {
        play(3, |world, client| {
            world.joined("");
            assert_eq!(world.ask(client, Operation::DrainNode(A)), Ok(()));
            let acknowledged = world.sent(client);
            // If C is to learn of A's removal at all, it must be before the move ends.
            world.run_until("D has a vote", seconds(20), |world| world.voters(D).contains(&D.0));
            world.pause(C);
            world.run_for(seconds(4));
            world.unpause(C);
            world.run_until("A has no replica", seconds(20), |world| world.voters(A).is_empty());

            assert!(world.wipe(lost));
            [A, B, C, D].into_iter().for_each(|node| world.cut_power(node));
            world.heal();
            assert_eq!(world.sent(client), acknowledged.next());
        });
    }
}

#[test]
fn a_voter_that_is_elected_just_before_its_removal_is_committed_steps_down() {
    play(3, |world, client| {
        world.joined("");
        assert_eq!(world.ask(client, Operation::DrainNode(C)), Ok(()));
        // A proposes the removal in its next tick.
        while !world.voters(A).contains(&D.0) {
            assert!(world.now() < seconds(20));
            world.run_for(Duration::from_millis(1));
        }
        [B, D].into_iter().for_each(|node| world.cut(A, node));
        world.run_for(Duration::from_millis(60));
        world.kill(A);

        world.run_until("C is out", seconds(10), |world| !world.voters(C).contains(&C.0));
        assert_ne!(world.leader(SHARD), Some(C));
        world.sent(client);
    });
}

#[test]
fn a_founder_to_which_a_shard_returns_does_not_found_it_again() {
    play(3, |world, client| {
        world.joined("");
        assert_eq!(world.ask(client, Operation::DrainNode(A)), Ok(()));
        world.await_rest();
        world.cut_power(A);
        assert_eq!(world.ask(client, Operation::UndrainNode(A)), Ok(()));
        assert_eq!(world.ask(client, Operation::DrainNode(D)), Ok(()));
        world.run_until("the shard is to return", seconds(2), |world| world.cluster().shards[1].is_on(A));

        // It hears of that while it waits for its witnesses, so it starts next with the shard and no replica.
        [C, D].into_iter().for_each(|node| world.cut(node, A));
        world.start(A);
        world.run_for(seconds(1));
        assert!(world.is_waiting(A));
        world.kill(A);
        world.heal();
        world.await_rest();
    });
}

#[test]
fn a_move_to_a_node_that_is_destroyed_on_the_way_is_overtaken() {
    play(3, |world, client| {
        world.set_least_heal_after();
        let first = world.sent(client);
        world.joined("");
        assert_eq!(world.ask(client, Operation::DrainNode(A)), Ok(()));
        world.run_until("D has the shard", seconds(20), |world| !world.voters(D).is_empty());
        assert!(world.destroy(D));
        assert_eq!(world.sent(client), first.next());

        let taker = world.joined("");
        world.await_rest();
        assert!(world.cluster().is_emptied(A) && world.voters(taker).contains(&taker.0));
    });
}

#[test]
fn a_disk_from_before_all_of_its_witnesses_were_replaced_is_found_out() {
    play(3, |world, client| {
        world.sent(client);
        world.copy_disk(C);
        for witness in [A, B] {
            world.joined("");
            world.removed(client, witness);
        }
        world.await_rest();
        world.sent(client);
        world.run_for(seconds(2));
        let last = world.sent(client);

        assert!(world.roll_back(C));
        world.start(C);
        world.await_rest();
        assert_eq!(world.last(client), Some(last));
    });
}

#[test]
fn a_zone_is_lost_and_its_replicas_are_rebuilt_in_the_others_until_it_returns() {
    play_on(
        |seed| Setup { zones: 3, shards: 2, ..Setup::plain(6, seed) },
        |world, client| {
            world.set_least_heal_after();
            let (first, lost) = (world.sent(client), world.nodes_in("zone-0"));
            lost.iter().for_each(|&node| world.take_away(node));
            world.set_deadline(client, seconds(3));
            assert_eq!(world.sent(client), first.next());
            world.run_until("the zone is given up", seconds(30), |world| {
                lost.iter().all(|&node| world.cluster().is_emptied(node))
            });
            world.heal();
            world.await_rest();
        },
    );
}

#[test]
fn without_the_control_group_channels_are_born_and_shards_fail_over() {
    play_on(
        |seed| Setup { shards: 12, ..Setup::plain(12, seed) },
        |world, client| {
            world.await_rest();
            let seats: Vec<NodeId> = world.cluster().shards[0].node_ids().collect();
            seats[..3].iter().for_each(|&seat| world.take_away(seat));

            // One of whose nodes none is a seat, or has one for a witness.
            let is_far = |node| {
                let member = world.cluster().member(node).unwrap();
                !seats[..3].contains(&node) && member.witness_ids().all(|it| !seats[..3].contains(&it))
            };
            let shard = world.cluster().shards.iter().find(|shard| shard.node_ids().all(is_far)).unwrap();
            let shard = ShardId(shard.id);
            let mut names = (0..).map(|number| format!("new-{number}"));
            let name = names.find(|name| world.cluster().shard_of(b"", name.as_bytes()) == Some(shard));
            world.cut_power(world.leader(shard).unwrap());
            world.set_deadline(client, seconds(3));
            let send = world.send(client, &Subject::new("default", &name.unwrap()), 100);
            world.outcome(send).unwrap();
            assert_eq!(world.ask(client, Operation::UndrainNode(A)), Err(Code::Unavailable));
        },
    );
}

#[test]
fn shards_that_have_lost_their_majority_do_not_hold_up_the_healing_of_the_others() {
    play_on(
        |seed| Setup { shards: 18, ..Setup::plain(6, seed) },
        |world, _| {
            world.set_least_heal_after();
            let dead = [NodeId(5), NodeId(6)];
            let dead_in = |shard: &Shard| dead.iter().filter(|&&node| shard.is_on(node)).count();
            let stopped = world.cluster().shards.iter().filter(|shard| dead_in(shard) == 2).count();
            assert!(stopped > 2);

            dead.into_iter().for_each(|node| world.take_away(node));
            world.run_until("the others are rebuilt", seconds(30), |world| {
                world.cluster().shards.iter().filter(|shard| dead_in(shard) > 0).count() == stopped
            });
        },
    );
}

#[test]
fn a_planned_move_is_throttled_and_the_rebuilding_of_a_dead_node_is_not() {
    let setup = |seed| {
        let mut setup = Setup::plain(4, seed);
        (setup.config.move_bytes_per_second, setup.config.checkpoint_age) = (50_000, seconds(1));
        setup.options.chunk_bytes = 20_000;
        setup
    };
    for is_planned in [true, false] {
        play_on(setup, |world, client| {
            world.set_least_heal_after();
            (0..40).for_each(|_| _ = world.send(client, &chat(), 10_000));
            world.run_for(seconds(3));
            if is_planned {
                assert_eq!(world.ask(client, Operation::DrainNode(C)), Ok(()));
            } else {
                world.take_away(C);
            }
            world.run_until("the move begins", seconds(10), |world| world.cluster().shards[1].is_moving());
            let began = world.now();
            world.run_until("it ends", seconds(15), |world| !world.cluster().shards[1].is_moving());
            assert!(if is_planned {
                world.now() > began + seconds(7)
            } else {
                world.now() < began + seconds(2)
            });
        });
    }
}

#[test]
fn a_shard_serves_while_its_nodes_begin_to_stop_one_just_after_another() {
    for gap in (0..60).step_by(12).map(Duration::from_millis) {
        play(3, |world, client| {
            world.sent(client);
            world.run_for(seconds(4));
            world.begin_to_stop(A);
            world.run_for(gap);
            [B, C].into_iter().for_each(|node| world.begin_to_stop(node));
            world.run_for(Duration::from_millis(1_500));

            let began = world.now();
            world.sent(client);
            assert!(world.now() < began + seconds(1), "{gap:?} apart, a send took {:?}", world.now() - began);
            for node in [A, B, C] {
                world.kill(node);
                world.start(node);
            }
        });
    }
}

#[test]
fn a_single_node_can_be_lost_as_soon_as_its_shard_has_three_voters() {
    play(1, |world, client| {
        world.sent(client);
        (0..2).for_each(|_| _ = world.joined(""));
        world.run_until("there are three voters", seconds(20), |world| {
            [B, C].into_iter().all(|node| world.status(node).is_some() && world.voters(node).len() == 3)
        });
        world.kill(A);
        world.run_for(seconds(2));

        let began = world.now();
        world.sent(client);
        assert!(world.now() < began + seconds(8));
        world.start(A);
    });
}

/// The other two cannot know that A and C, a majority of the old voters, have not gone on by themselves. See journal 2605.
#[test]
fn a_shard_that_loses_two_old_voters_in_an_exchange_says_why_it_waits_and_needs_only_one_back() {
    for returning in [A, C] {
        lose_two_old_voters_in_an_exchange(World::pause, |world| world.unpause(returning));
        lose_two_old_voters_in_an_exchange(World::isolate, |world| {
            for other in world.node_ids().into_iter().filter(|node| ![A, C].contains(node)) {
                world.mend(returning, other);
                world.mend(other, returning);
            }
        });
    }
}

fn lose_two_old_voters_in_an_exchange(lose: impl Fn(&mut World, NodeId), bring_back: impl Fn(&mut World)) {
    let mut world = World::ready(Setup::plain(6, 0));
    let client = world.add_client();
    world.sent(client);
    assert_eq!(world.ask(client, Operation::DrainNode(C)), Ok(()));
    world.run_until("the new replica is a voter", seconds(60), |world| {
        [4, 5, 6].into_iter().any(|node| {
            let replicas = world.status(NodeId(node)).unwrap().replicas;
            replicas.iter().any(|replica| replica.shard == SHARD.0 && replica.coming == [node])
        })
    });
    [A, C].into_iter().for_each(|node| lose(&mut world, node));
    world.run_for(seconds(10));
    let others = world.node_ids().into_iter().filter(|node| ![A, C].contains(node));
    let statuses = Vec::from_iter(others.filter_map(|node| world.status(node)));
    let diagnosis = Diagnosis::new(world.cluster(), &statuses);
    assert_eq!(diagnosis.problem_of(SHARD.0).unwrap().causes[&Cause::Down], [A.0, C.0].into());

    bring_back(&mut world);
    let began = world.now();
    world.sent(client);
    assert!(world.now() < began + seconds(10));
    world.read_all(client, &chat());
}
