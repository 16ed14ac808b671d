//! Pools at the moments that drawn seeds seldom hit, or can't judge while faults excuse everything.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use runnel_client::protocol::{HoldOperation, Operation, Suspension};
use runnel_client::{Code, NodeId, Position};
use runnel_sim::{ClientId, HoldId, Setup, Subject, Terms, WorkerId, World};

use crate::cast::*;

fn join(world: &mut World, deadline: Duration) -> (ClientId, WorkerId) {
    let client = world.add_client();
    (client, world.join_pool(client, Terms { deadline, ..Terms::new("default", GROUP) }))
}

fn borrowed(world: &mut World, worker: WorkerId, within: Duration) -> HoldId {
    world.run_until("a member has a loan", within, |world| !world.worker(worker).loans.is_empty());
    world.worker(worker).loans[0]
}

#[test]
fn a_holder_keeps_its_channel_through_a_failover_and_a_broken_connection() {
    play(3, |world, client| {
        let (hold, position) = (world.attached(client), world.sent(client));
        let (_, worker) = join(world, seconds(30));
        world.run_for(seconds(5));
        world.stall_requests(client, B);
        world.stall_requests(client, C);
        world.cut_power(A);
        world.run_for(seconds(2));
        world.heal();
        world.run_for(seconds(5));
        world.break_connection(client, world.leader(SHARD).unwrap());
        world.run_for(seconds(5));
        assert_eq!(world.worker(worker).loans, []);
        world.committed(hold, position);
    });
}

#[test]
fn a_holder_that_is_back_before_an_offer_is_taken_keeps_its_channel() {
    play(3, |world, client| {
        let (hold, position) = (world.attached(client), world.sent(client));
        world.freeze(client);
        world.kill(A);
        world.run_until("B leads", seconds(5), |world| world.leader(SHARD) == Some(B));
        let (member, worker) = join(world, seconds(30));
        world.run_for(seconds(2));
        world.freeze(member);
        world.run_for(seconds(3));
        world.thaw(client);
        world.run_for(seconds(1));
        world.thaw(member);
        world.run_for(seconds(1));
        assert_eq!(world.worker(worker).loans, []);
        world.committed(hold, position);
    });
}

#[test]
fn an_old_offer_does_not_displace_a_holder_that_has_been_back_and_is_away_again() {
    play(3, |world, client| {
        let (hold, position) = (world.attached(client), world.sent(client));
        let (member, worker) = join(world, seconds(30));
        world.run_for(seconds(1));
        world.freeze(client);
        world.kill_connections(client);
        world.run_for(Duration::from_millis(2_800));
        world.freeze(member);
        world.run_until("the channel is offered", seconds(1), |world| world.counter(A, "offers") > 0);
        world.thaw(client);
        world.run_for(seconds(1));
        world.freeze(client);
        world.kill_connections(client);
        world.run_for(Duration::from_millis(200));
        world.thaw(member);
        world.run_for(Duration::from_millis(500));
        world.thaw(client);
        world.run_for(seconds(1));
        assert_eq!(world.worker(worker).loans, []);
        world.committed(hold, position);
    });
}

#[test]
fn a_holder_keeps_its_channel_while_its_reattach_waits_for_the_record() {
    let setup = |seed| {
        let mut setup = with_short_memory(seed);
        setup.config.checkpoint_age = seconds(2);
        (setup.config.memory_bytes, setup.config.cache_bytes) = (128 << 20, 4 << 20);
        setup
    };
    play_so_often(2, setup, |world, client| {
        world.set_deadline(client, seconds(120));
        let (hold, position) = (world.attached(client), world.sent(client));
        let (_, worker) = join(world, seconds(120));
        [B, C].into_iter().for_each(|node| await_eviction(world, node));
        // The pool joins the new leader first, and finds the channel in the index.
        [B, C].into_iter().for_each(|node| world.stall_requests(client, node));
        world.kill(A);
        world.run_until("another leads", seconds(5), |world| world.leader(SHARD).is_some_and(|it| it != A));
        world.run_for(Duration::from_millis(1_500));
        // No lookup hangs, so the leader stays. The reattach's is the last of a long queue.
        [B, C].into_iter().for_each(|node| world.slow_lookups(node, seconds(1)));
        for number in 0..1_000 {
            world.attach(client, &Subject::new("default", &format!("dormant-{number}")), GROUP);
        }
        world.unstall(client);
        world.run_for(seconds(9));
        [B, C].into_iter().for_each(|node| world.slow_lookups(node, Duration::ZERO));
        world.run_for(seconds(3));
        assert_eq!(world.worker(worker).loans, []);
        world.committed(hold, position);
    });
}

/// Has the leader commit nothing for 5 s, during which it stays the leader. `meanwhile` runs as that begins.
fn stall_log(world: &mut World, meanwhile: impl FnOnce(&mut World)) {
    [B, C].into_iter().for_each(|node| world.slow_syncs(node, seconds(5)));
    meanwhile(world);
    world.run_for(seconds(2));
    [B, C].into_iter().for_each(|node| world.slow_syncs(node, Duration::ZERO));
    world.run_for(seconds(8));
}

#[test]
fn a_holder_keeps_its_channel_while_its_open_or_its_reattach_waits_for_a_stalled_log() {
    // The log stalls before the holder's `Open`, between that and its reattach, or after both.
    for delay in (0..60).map(|step| Duration::from_micros(step * 500)) {
        play_so_often(
            1,
            |seed| Setup::plain(3, seed),
            |world, client| {
                let (hold, position) = (world.attached(client), world.sent(client));
                let (member, worker) = join(world, seconds(30));
                world.run_for(seconds(1));
                stall_log(world, |world| {
                    world.kill_connections(client);
                    world.run_for(delay);
                    world.send(member, &chat(), 100);
                });
                assert_eq!(world.worker(worker).loans, []);
                world.committed(hold, position);
            },
        );
    }
}

#[test]
fn a_holder_keeps_its_channel_if_its_attach_was_in_a_stalled_log_when_it_reconnected() {
    play(3, |world, client| {
        let (member, worker) = join(world, seconds(30));
        world.inspect(client, &chat()).unwrap();
        world.run_for(seconds(1));
        stall_log(world, |world| {
            world.attach(client, &chat(), GROUP);
            world.run_for(Duration::from_millis(50));
            world.send(member, &chat(), 100);
            world.run_for(Duration::from_millis(50));
            world.kill_connections(client);
        });
        assert_eq!(world.worker(worker).loans, []);
    });
}

#[test]
fn a_loan_and_its_extended_deadline_outlast_a_failover() {
    play(3, |world, client| {
        let (position, (_, worker)) = (world.sent(client), join(world, seconds(1)));
        let loan = borrowed(world, worker, seconds(1));
        let extend = world.call_hold(loan, HoldOperation::Extend(seconds(8)));
        world.outcome(extend).unwrap();
        let extended = world.now();
        world.kill(A);
        world.run_until("B leads", seconds(5), |world| world.leader(SHARD) == Some(B));
        // A tenth of what had passed by then is not counted.
        let end = extended + seconds(8) + (world.now() - extended) / 10;
        world.run_for(end - Duration::from_millis(100) - world.now());
        assert_eq!((world.hold(loan).lost, &world.hold(loan).taken[..]), (None, &[position][..]));
        world.run_until("it is recalled", Duration::from_millis(300), |world| {
            world.hold(loan).lost == Some(Code::LoanOverrun)
        });
        world.leave_pool(worker);
    });
}

#[test]
fn an_extend_that_is_read_in_time_counts_however_long_the_log_takes() {
    extend_in_time(|world, node| world.slow_disk(node, Some(Duration::from_millis(700))));
    // A slow disk may by chance be quick enough for the extension to be applied before the recall.
    extend_in_time(|world, node| world.slow_syncs(node, Duration::from_millis(900)));
}

fn extend_in_time(slow_down: fn(&mut World, runnel_client::NodeId)) {
    play(3, |world, client| {
        let (position, (_, worker)) = (world.sent(client), join(world, seconds(2)));
        let loan = borrowed(world, worker, seconds(1));
        world.run_for(Duration::from_millis(1_700));
        [A, B, C].into_iter().for_each(|node| slow_down(world, node));
        let extend = world.call_hold(loan, HoldOperation::Extend(seconds(8)));
        world.outcome(extend).unwrap();
        world.heal();
        world.committed(loan, position);
    });
}

#[test]
fn neither_a_handover_nor_a_reconnect_starts_a_loan_s_deadline_afresh() {
    play(3, |world, client| {
        let (_, (member, worker)) = (world.sent(client), join(world, seconds(8)));
        let loan = borrowed(world, worker, seconds(1));
        let lent = world.now();
        world.kill(A);
        world.run_for(seconds(2));
        world.start(A);
        world.run_until("A is handed the shard", seconds(5), |world| world.leader(SHARD) == Some(A));
        world.run_for(lent + seconds(7) - world.now());
        world.break_connection(member, A);
        world.run_for(Duration::from_millis(990));
        assert_eq!(world.hold(loan).lost, None);
        world.run_until("it is recalled", seconds(1), |world| {
            world.hold(loan).lost == Some(Code::LoanOverrun)
        });
        world.leave_pool(worker);
    });
}

#[test]
fn a_commit_on_either_side_of_a_reattach_starts_the_deadline_afresh() {
    // The commit is made before the reconnect, during it, right behind the reattach, or after its answer.
    for delay in (0..80).map(|step| Duration::from_micros(step * 500)) {
        play(3, |world, client| {
            let (positions, (member, worker)) =
                ([(); 2].map(|()| world.sent(client)), join(world, seconds(2)));
            let loan = borrowed(world, worker, seconds(1));
            world.run_for(seconds(1));
            world.break_connection(member, A);
            world.run_for(delay);
            world.committed(loan, positions[0]);
            world.run_for(Duration::from_millis(1_900));
            world.committed(loan, positions[1]);
        });
    }
}

#[test]
fn a_commit_that_overtakes_a_reattach_starts_the_deadline_afresh() {
    // If A is paused just after its `Opened`, the reattach waits for one entry with the send and the commit.
    for delay in (0..60).map(|step| Duration::from_micros(step * 500)) {
        play(3, |world, client| {
            let (positions, (member, worker)) =
                ([(); 2].map(|()| world.sent(client)), join(world, seconds(2)));
            let loan = borrowed(world, worker, seconds(1));
            world.run_for(seconds(1));
            world.break_connection(member, A);
            world.run_for(Duration::from_millis(10));
            world.send(member, &chat(), 100);
            world.run_for(delay);
            world.pause(A);
            world.run_for(Duration::from_millis(20));
            let commit = world.call_hold(loan, HoldOperation::Commit(positions[0]));
            world.run_for(Duration::from_millis(20));
            world.unpause(A);
            world.outcome(commit).unwrap();
            world.run_for(Duration::from_millis(1_900));
            world.committed(loan, positions[1]);
        });
    }
}

#[test]
fn an_overrun_is_reported_although_the_connection_that_told_of_it_was_lost() {
    play(3, |world, client| {
        let (_, (member, worker)) = (world.sent(client), join(world, seconds(1)));
        let loan = borrowed(world, worker, seconds(1));
        world.run_for(Duration::from_millis(900));
        world.stall_answers(member, A);
        world.run_for(Duration::from_millis(200));
        world.break_connection(member, A);
        world.unstall(member);
        world.run_until("the loan is over", seconds(5), |world| world.hold(loan).lost.is_some());
        assert_eq!(world.hold(loan).lost, Some(Code::LoanOverrun));
        world.leave_pool(worker);
    });
}

#[test]
fn a_loan_whose_end_a_failover_swallows_ends_in_the_ordinary_way() {
    play(3, |world, client| {
        let (position, (member, worker)) = (world.sent(client), join(world, seconds(30)));
        let loan = borrowed(world, worker, seconds(1));
        world.await_message(loan, position);
        world.stall_answers(member, A);
        let commit = world.call_hold(loan, HoldOperation::Commit(position));
        world.run_for(Duration::from_millis(100));
        world.cut_power(A);
        world.outcome(commit).unwrap();
        world.run_until("it ends", seconds(1), |world| world.hold(loan).lost == Some(Code::LoanEnded));
    });
}

#[test]
fn an_offer_to_a_frozen_member_soon_goes_to_another() {
    play(3, |world, client| {
        let (frozen, first) = join(world, seconds(30));
        world.run_for(seconds(1));
        let (_, second) = join(world, seconds(30));
        world.run_for(seconds(1));
        world.freeze(frozen);
        let position = world.sent(client);
        let loan = borrowed(world, second, Duration::from_millis(300));
        world.thaw(frozen);
        world.committed(loan, position);
        assert_eq!(world.worker(first).loans, []);
    });
}

#[test]
fn an_offer_to_a_member_that_dies_goes_to_another_at_once() {
    play(3, |world, client| {
        let (dying, _) = join(world, seconds(30));
        world.run_for(seconds(1));
        let (_, second) = join(world, seconds(30));
        world.run_for(seconds(1));
        world.stall_answers(dying, A);
        let position = world.sent(client);
        world.kill_client(dying);
        let loan = borrowed(world, second, Duration::from_millis(60));
        world.committed(loan, position);
    });
}

#[test]
fn each_commit_starts_a_loan_s_deadline_afresh() {
    play(3, |world, client| {
        let (positions, (_, worker)) = ([(); 4].map(|()| world.sent(client)), join(world, seconds(1)));
        let loan = borrowed(world, worker, seconds(1));
        for position in positions {
            world.run_for(Duration::from_millis(900));
            assert_eq!(world.hold(loan).lost, None);
            world.committed(loan, position);
        }
    });
}

/// Pauses all the nodes, so that the leader is still the leader when it wakes. The member makes its call `made_after`
/// the pause began, and the nodes wake 100 ms later. The loan's deadline of 1 s starts just before the pause.
fn is_accepted_by_a_paused_leader(
    world: &mut World,
    client: ClientId,
    nodes: &[NodeId],
    (made_after, paused_for): (Duration, Duration),
    call: fn(Position) -> HoldOperation,
) -> bool {
    let (positions, (_, worker)) = ([(); 2].map(|()| world.sent(client)), join(world, seconds(1)));
    let loan = borrowed(world, worker, seconds(1));
    world.await_message(loan, positions[1]);
    // This send is in the log throughout the pause, and must not pass for a commit of the loan.
    world.send(client, &chat(), 100);
    world.run_for(Duration::from_millis(1));
    for &node in nodes {
        world.pause(node);
    }
    world.run_for(made_after);
    let call = world.call_hold(loan, call(positions[0]));
    world.run_for(paused_for - made_after);
    for &node in nodes {
        world.unpause(node);
    }
    let is_accepted = world.outcome(call).is_ok();
    assert_eq!(world.leader(SHARD), Some(A));
    world.leave_pool(worker);
    is_accepted
}

#[test]
fn a_leader_that_was_paused_refuses_a_call_made_long_after_the_loan_s_deadline() {
    for call in [HoldOperation::Commit, |_| HoldOperation::Extend(seconds(5))] {
        // A lone node need not ask another for the time when it wakes, so it reads the call before its first tick.
        for nodes in [&[A][..], &[A, B, C]] {
            play(nodes.len() as u32, |world, client| {
                let times = (Duration::from_millis(2_200), Duration::from_millis(2_300));
                assert!(!is_accepted_by_a_paused_leader(world, client, nodes, times, call));
            });
        }
    }
}

#[test]
fn a_leader_that_was_paused_just_beyond_a_loan_s_deadline_accepts_a_call_made_in_time() {
    for call in [HoldOperation::Commit, |_| HoldOperation::Extend(seconds(5))] {
        play(3, |world, client| {
            let times = (Duration::from_millis(950), Duration::from_millis(1_050));
            assert!(is_accepted_by_a_paused_leader(world, client, &[A, B, C], times, call));
        });
    }
}

#[test]
fn a_leader_that_was_paused_long_beyond_a_loan_s_deadline_accepts_a_call_made_in_time() {
    for call in [HoldOperation::Commit, |_| HoldOperation::Extend(seconds(5)), |_| HoldOperation::Fail] {
        for nodes in [&[A][..], &[A, B, C]] {
            play(nodes.len() as u32, |world, client| {
                let times = (Duration::from_millis(200), Duration::from_millis(2_300));
                assert!(is_accepted_by_a_paused_leader(world, client, nodes, times, call));
            });
        }
    }
}

#[test]
fn a_loan_is_not_recalled_while_its_commit_waits_for_the_leader_to_check_its_clock() {
    play(3, |world, client| {
        let (positions, (_, worker)) = ([(); 2].map(|()| world.sent(client)), join(world, seconds(1)));
        let loan = borrowed(world, worker, seconds(1));
        world.await_message(loan, positions[1]);
        for node in [A, B, C] {
            world.pause(node);
        }
        let commit = world.call_hold(loan, HoldOperation::Commit(positions[0]));
        world.run_for(Duration::from_millis(2_100));
        // The leader puts the commit off until it has the other clocks' readings.
        world.slow_links(None, Duration::from_millis(140));
        for node in [A, B, C] {
            world.unpause(node);
        }
        world.outcome(commit).unwrap();
        assert_eq!(world.leader(SHARD), Some(A));
    });
}

#[test]
fn a_leader_that_was_paused_refuses_a_late_commit_and_the_one_that_is_pipelined_behind_it() {
    play(3, |world, client| {
        let (positions, (_, worker)) = ([(); 3].map(|()| world.sent(client)), join(world, seconds(1)));
        let loan = borrowed(world, worker, seconds(1));
        world.await_message(loan, positions[2]);
        [A, B, C].into_iter().for_each(|node| world.pause(node));
        world.run_for(Duration::from_millis(2_200));
        let commits = [0, 1].map(|at| world.call_hold(loan, HoldOperation::Commit(positions[at])));
        world.run_for(Duration::from_millis(100));
        [A, B, C].into_iter().for_each(|node| world.unpause(node));
        assert_eq!(commits.map(|commit| world.outcome(commit).is_ok()), [false; 2]);
        assert_eq!(world.leader(SHARD), Some(A));
        world.leave_pool(worker);
    });
}

#[test]
fn a_loan_is_not_recalled_while_its_commit_waits_for_slow_disks() {
    play(3, |world, client| {
        let deadline = Duration::from_millis(200);
        let (positions, (_, worker)) = ([(); 2].map(|()| world.sent(client)), join(world, deadline));
        let loan = borrowed(world, worker, seconds(1));
        world.await_message(loan, positions[1]);
        for node in [A, B, C] {
            world.hang_disk(node);
        }
        let commit = world.call_hold(loan, HoldOperation::Commit(positions[0]));
        world.run_for(2 * deadline);
        for node in [A, B, C] {
            world.release_disk(node);
        }
        world.outcome(commit).unwrap();
        world.committed(loan, positions[1]);
        assert_eq!(world.counter(A, "overruns"), 0);
    });
}

/// A member borrows the channel and does not get the answer. An operator then suspends the channel, which ends the
/// loan, and `meanwhile` runs. Returns what the member is told of its loan when it retries the borrow after a failover.
fn told_after_a_lost_answer(
    world: &mut World,
    operator: ClientId,
    meanwhile: fn(&mut World, ClientId),
) -> Vec<Code> {
    let (member, worker) = join(world, seconds(30));
    world.run_for(seconds(1));
    world.stall_requests(member, A);
    world.sent(operator);
    world.run_until("the channel is offered", seconds(1), |world| world.counter(A, "offers") > 0);
    world.run_for(Duration::from_millis(20));
    world.unstall(member);
    world.stall_answers(member, A);
    world.run_until("the channel is lent", seconds(1), |world| world.counter(A, "loans") == 1);
    world.freeze(member);

    let suspend =
        world.call(operator, &chat(), None, |chat| Operation::Suspend(chat, Suspension::For(seconds(12))));
    world.outcome(suspend).unwrap();
    meanwhile(world, operator);

    let told_before = world.losses_told(member).len();
    world.cut_power(A);
    world.thaw(member);
    world.run_until("the member is told", seconds(10), |world| world.losses_told(member).len() > told_before);
    world.leave_pool(worker);
    world.losses_told(member)[told_before..].to_vec()
}

#[test]
fn a_loan_that_is_suspended_before_its_answer_arrives_ends_in_the_ordinary_way() {
    play(3, |world, operator| {
        assert_eq!(told_after_a_lost_answer(world, operator, |_, _| {}), [Code::LoanEnded]);
    });
}

#[test]
fn a_loan_that_is_suspended_and_lent_again_before_its_answer_arrives_ends_in_the_ordinary_way() {
    play(3, |world, operator| {
        let lend_again = |world: &mut World, operator| {
            let (_, second) = join(world, seconds(30));
            let resume = world.call(operator, &chat(), None, Operation::Resume);
            world.outcome(resume).unwrap();
            borrowed(world, second, seconds(2));
        };
        assert_eq!(told_after_a_lost_answer(world, operator, lend_again), [Code::LoanEnded]);
    });
}

#[test]
fn a_member_is_lent_channels_by_a_new_leader() {
    play(3, |world, client| {
        let (_, worker) = join(world, seconds(30));
        world.run_for(seconds(1));
        world.kill(A);
        let position = world.sent(client);
        let loan = borrowed(world, worker, seconds(5));
        world.committed(loan, position);
    });
}

#[test]
fn a_recalled_channel_is_lent_to_another_member() {
    play(3, |world, client| {
        let (position, (_, stuck)) = (world.sent(client), join(world, seconds(2)));
        borrowed(world, stuck, seconds(1));
        let (_, worker) = join(world, seconds(30));
        world.run_for(seconds(1));
        world.leave_pool(stuck);
        let loan = borrowed(world, worker, seconds(5));
        world.committed(loan, position);
    });
}

#[test]
fn a_channel_whose_holder_dies_is_lent() {
    play(3, |world, holder| {
        let (_, position) = (world.attached(holder), world.sent(holder));
        let (_, worker) = join(world, seconds(30));
        world.run_for(seconds(1));
        world.kill_client(holder);
        let loan = borrowed(world, worker, seconds(10));
        world.committed(loan, position);
    });
}

#[test]
fn a_loan_gets_no_more_than_its_turn() {
    play(3, |world, client| {
        let positions = [(); 3].map(|()| world.sent(client));
        let worker = world.join_pool(client, Terms { turn: 2, ..Terms::new("default", GROUP) });
        let loan = borrowed(world, worker, seconds(1));
        world.run_for(seconds(1));
        assert_eq!(world.hold(loan).taken, positions[..2]);
        world.leave_pool(worker);
        world.committed(loan, positions[1]);
    });
}

#[test]
fn a_member_is_told_when_its_group_is_removed() {
    play(3, |world, client| {
        let (_, worker) = join(world, seconds(30));
        world.run_for(seconds(1));
        let remove_groups = vec![GROUP.into()];
        let change =
            runnel_client::TopicChange { name: "default".into(), remove_groups, ..Default::default() };
        world.ask(client, Operation::SetTopic(change)).unwrap();
        world.run_until("the member is told", seconds(5), |world| {
            world.worker(worker).ended == Some(Code::UnknownGroup)
        });
    });
}

#[test]
fn a_channel_is_not_offered_while_its_holder_is_there() {
    play(3, |world, holder| {
        let hold = world.attached(holder);
        join(world, seconds(30));
        let position = world.sent(holder);
        world.run_for(seconds(10));
        assert_eq!(world.counter(A, "offers"), 0);
        world.committed(hold, position);
    });
}

fn send_to(world: &mut World, client: ClientId, name: &str) {
    let send = world.send(client, &Subject::new("default", name), 10);
    world.outcome(send).unwrap();
}

/// Waits for a member's loan with this number, commits its first message, and gives the channel's name.
fn serve(world: &mut World, worker: WorkerId, number: usize) -> String {
    world.run_until("a member has a message", seconds(5), |world| {
        world.worker(worker).loans.get(number).is_some_and(|&loan| !world.hold(loan).taken.is_empty())
    });
    let loan = world.worker(worker).loans[number];
    let name = world.hold(loan).subject().channel.to_string();
    world.committed(loan, world.hold(loan).taken[0]);
    name
}

fn one_at_a_time() -> Terms {
    Terms { room: 1, turn: 1, ..Terms::new("default", GROUP) }
}

#[test]
fn a_lasting_backlog_of_rising_names_starves_no_channel_with_a_lower_name() {
    const BACKLOG: usize = 40;
    let setup = |seed| {
        let mut setup = with_short_memory(seed);
        setup.config.pool_channels = 8;
        setup
    };
    play_so_often(3, setup, |world, client| {
        // The round must also get past the first of several rising prefixes.
        let name = |number: usize| format!("{}/{number:04}", ["b", "b", "b", "c"][number % 4]);
        (0..BACKLOG).for_each(|number| send_to(world, client, &name(number)));
        world.run_for(seconds(2));
        let (worker, mut lent) = (world.join_pool(client, one_at_a_time()), Vec::new());
        for number in 0..3 * BACKLOG {
            world.run_for(Duration::from_millis(50));
            lent.push(serve(world, worker, number));
            send_to(world, client, &name(BACKLOG + number));
            if number == 5 {
                world.run_for(Duration::from_millis(50));
                send_to(world, client, "a");
            }
        }
        assert!(lent.contains(&"a".into()) && lent.contains(&name(BACKLOG - 1)), "{lent:?}");
        world.leave_pool(worker);
    });
}

#[test]
fn a_worker_that_is_replaced_within_each_round_starves_no_channel() {
    play_so_often(3, with_short_memory, |world, client| {
        let names = ["a", "b", "c", "d", "e", "f"];
        for name in names.iter().flat_map(|name| [name; 8]) {
            send_to(world, client, name);
        }
        let mut lent = Vec::new();
        for _ in 0..names.len() {
            let worker = world.join_pool(client, one_at_a_time());
            world
                .run_until("a member has a loan", seconds(1), |world| !world.worker(worker).loans.is_empty());
            world.leave_pool(worker);
            lent.push(serve(world, worker, 0));
            // After this, no record shows whose turn it has been.
            names.iter().for_each(|name| send_to(world, client, name));
        }
        assert_eq!(lent, names);
    });
}

/// Has a new member of a new leader's pool serve so many channels, and gives their names.
fn served_after_a_failover(world: &mut World, client: ClientId, count: usize) -> Vec<String> {
    world.kill(A);
    world.run_until("B leads", seconds(5), |world| world.leader(SHARD) == Some(B));
    let worker = world.join_pool(client, one_at_a_time());
    let lent = (0..count).map(|number| serve(world, worker, number)).collect();
    world.leave_pool(worker);
    lent
}

#[test]
fn a_new_pool_lends_channels_in_the_order_in_which_they_became_lendable() {
    play_so_often(5, with_short_memory, |world, client| {
        // The first three are in the index by then, and the last is only in memory.
        ["c", "b", "a"].iter().for_each(|name| send_to(world, client, name));
        world.run_for(seconds(2));
        ["z", "c", "y", "x"].iter().for_each(|name| send_to(world, client, name));
        assert_eq!(served_after_a_failover(world, client, 6), ["c", "b", "a", "z", "y", "x"]);
    });
}

#[test]
fn a_channel_that_gets_a_message_after_its_turn_stays_at_the_back_through_a_failover() {
    play_so_often(1, with_short_memory, |world, client| {
        ["a", "a", "b"].iter().for_each(|name| send_to(world, client, name));
        let worker = world.join_pool(client, one_at_a_time());
        borrowed(world, worker, seconds(1));
        world.leave_pool(worker);
        assert_eq!(serve(world, worker, 0), "a");
        send_to(world, client, "a");
        assert_eq!(served_after_a_failover(world, client, 1), ["b"], "it has had its turn");
    });
}

/// "a" became lendable last, but its record does not show that, and the order after a failover is only approximate.
#[test]
fn a_channel_whose_suspension_has_ended_takes_at_most_one_early_turn_after_a_failover() {
    play_so_often(1, with_short_memory, |world, client| {
        ["a", "b"].iter().for_each(|name| send_to(world, client, name));
        let suspend = |it| Operation::Suspend(it, Suspension::For(seconds(1)));
        let call = world.call(client, &Subject::new("default", "a"), None, suspend);
        world.outcome(call).unwrap();
        // This gives it something for a second turn.
        send_to(world, client, "a");
        world.run_for(seconds(2));
        let lent = served_after_a_failover(world, client, 3);
        assert!(lent == ["b", "a", "a"] || lent == ["a", "b", "a"], "{lent:?}");
        ["a", "b"].iter().for_each(|name| world.read_all(client, &Subject::new("default", name)));
    });
}

/// This bug is open, and is among the known issues.
#[test]
#[should_panic(expected = "it became lendable last")]
fn a_channel_whose_suspension_has_ended_stays_at_the_back_through_a_failover() {
    play_so_often(1, with_short_memory, |world, client| {
        ["a", "b"].iter().for_each(|name| send_to(world, client, name));
        let suspend = |it| Operation::Suspend(it, Suspension::For(seconds(1)));
        let call = world.call(client, &Subject::new("default", "a"), None, suspend);
        world.outcome(call).unwrap();
        world.run_for(seconds(2));
        assert_eq!(served_after_a_failover(world, client, 2), ["b", "a"], "it became lendable last");
    });
}

/// Has a new member serve one loan and leave, and gives the channel's name.
fn serve_once(world: &mut World, client: ClientId, prefix: &str) -> String {
    let worker = world.join_pool(client, Terms { prefix: prefix.into(), ..one_at_a_time() });
    borrowed(world, worker, seconds(2));
    world.leave_pool(worker);
    serve(world, worker, 0)
}

/// Goes round so many pools of so many channels with one loan each time, while no channel ever catches up.
fn assert_rotation_starves_none(pools: usize, channels: usize, pool_channels: usize) {
    let setup = |seed| {
        let mut setup = with_short_memory(seed);
        setup.config.pool_channels = pool_channels;
        setup
    };
    play_so_often(1, setup, |world, client| {
        for (pool, channel) in (0..pools).flat_map(|pool| (0..channels).map(move |it| (pool, it))) {
            (0..2).for_each(|_| send_to(world, client, &format!("{pool}/{channel:02}")));
        }
        world.run_for(seconds(2));
        let mut lent = BTreeSet::new();
        for pool in (0..pools).cycle().take(2 * pools * channels) {
            let name = serve_once(world, client, &format!("{pool}/"));
            // The oldest unread message must not show whose turn it has been.
            (0..4).for_each(|_| send_to(world, client, &name));
            lent.insert(name);
        }
        assert_eq!(lent.len(), pools * channels, "some channels starve");
    });
}

#[test]
fn a_worker_that_goes_round_more_pools_than_are_kept_starves_no_channel() {
    play_so_often(1, with_short_memory, |world, client| {
        let prefixes: Vec<_> = (0..70).map(|pool| format!("{pool}/")).collect();
        for (prefix, name) in prefixes.iter().flat_map(|it| ["a", "a", "a", "b"].map(|name| (it, name))) {
            send_to(world, client, &format!("{prefix}{name}"));
        }
        for (prefix, name) in ["a", "b"].iter().flat_map(|name| prefixes.iter().map(move |it| (it, name))) {
            let lent = serve_once(world, client, prefix);
            assert_eq!(lent, format!("{prefix}{name}"));
            send_to(world, client, &lent);
        }
    });
}

#[test]
fn short_lived_workers_get_through_more_channels_than_fit_in_the_queue() {
    assert_rotation_starves_none(1, 12, 4);
}

#[test]
fn a_worker_that_goes_round_many_pools_with_overflowing_queues_starves_no_channel() {
    assert_rotation_starves_none(70, 8, 4);
}

#[test]
fn workers_that_live_for_one_loan_starve_no_shard() {
    let setup = |seed| Setup { shards: 6, ..Setup::plain(3, seed) };
    play_so_often(2, setup, |world, client| {
        let mut names = BTreeMap::new();
        for name in (0..100).map(|number| format!("job-{number}")) {
            names.insert(world.cluster().shard_of(b"default", name.as_bytes()), name);
        }
        names.values().flat_map(|name| [name; 2]).for_each(|name| send_to(world, client, name));
        let mut lent = BTreeSet::new();
        for _ in 0..60 {
            let name = serve_once(world, client, "");
            send_to(world, client, &name);
            lent.insert(name);
        }
        assert_eq!(lent.len(), 6, "{lent:?}");
    });
}

/// Four channels wait, and "d" has had its turn. Twice a worker borrows ahead and leaves before it has taken a loan.
fn assert_untaken_loans_keep_their_places(serve_all: impl Fn(&mut World, ClientId) -> Vec<String>) {
    let pace = Duration::from_millis(300)..Duration::from_millis(400);
    let setup = |seed| Setup { pace: pace.clone(), ..with_short_memory(seed) };
    play_so_often(3, setup, |world, client| {
        ["d", "d", "c", "b", "a"].iter().for_each(|name| send_to(world, client, name));
        assert_eq!(serve_once(world, client, ""), "d");
        for room in [4, 2] {
            let loans = world.counter(A, "loans");
            let worker = world.join_pool(client, Terms { room, ..one_at_a_time() });
            world.run_for(Duration::from_millis(200));
            world.leave_pool(worker);
            assert_eq!(
                (world.counter(A, "loans") - loans, world.worker(worker).loans.len()),
                (room.into(), 0)
            );
            world.run_for(Duration::from_millis(200));
        }
        assert_eq!(serve_all(world, client), ["c", "b", "a", "d"]);
    });
}

#[test]
fn loans_that_the_application_never_took_keep_their_places() {
    assert_untaken_loans_keep_their_places(|world, client| {
        (0..4).map(|_| serve_once(world, client, "")).collect()
    });
}

#[test]
fn a_loan_that_a_dead_worker_never_took_keeps_its_place() {
    let pace = Duration::from_millis(300)..Duration::from_millis(400);
    let setup = |seed| Setup { pace: pace.clone(), ..with_short_memory(seed) };
    play_so_often(1, setup, |world, client| {
        ["a", "b"].iter().for_each(|name| send_to(world, client, name));
        let victim = world.add_client();
        let worker = world.join_pool(victim, one_at_a_time());
        world.run_for(Duration::from_millis(200));
        assert_eq!((world.counter(A, "loans"), world.worker(worker).loans.len()), (1, 0));
        world.kill_client(victim);
        world.run_for(seconds(5));
        assert_eq!(serve_once(world, client, ""), "a", "no application has had it");
    });
}

#[test]
fn loans_that_the_application_never_took_keep_their_places_in_a_new_pool() {
    assert_untaken_loans_keep_their_places(|world, client| served_after_a_failover(world, client, 4));
}

#[test]
fn pools_that_overlap_share_the_node_s_room_and_are_still_lent_every_channel() {
    const CHANNELS: usize = 300;
    let setup = |seed| {
        let mut setup = Setup::plain(3, seed);
        setup.config.all_pool_channels = 200;
        setup
    };
    play_so_often(2, setup, |world, client| {
        let stem = "abcdefghijklmnopqrst";
        (0..CHANNELS).for_each(|number| send_to(world, client, &format!("{stem}{number}")));
        let terms = |length: usize| Terms { prefix: stem[..length].into(), ..one_at_a_time() };
        let workers = Vec::from_iter((0..stem.len()).map(|length| world.join_pool(client, terms(length))));
        world.run_for(seconds(2));
        let queued: u64 = world.status(A).unwrap().pools.iter().map(|it| it.queued_channels).sum();
        assert!((1..=400).contains(&queued), "{queued}");

        let mut lent = BTreeSet::from_iter(
            workers[1..]
                .iter()
                .map(|&it| world.hold(world.worker(it).loans[0]).subject().channel.to_string()),
        );
        for number in 0..CHANNELS - lent.len() {
            assert!(lent.insert(serve(world, workers[0], number)));
        }
        workers.into_iter().for_each(|worker| world.leave_pool(worker));
    });
}
