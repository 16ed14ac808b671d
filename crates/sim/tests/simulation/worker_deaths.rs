//! The death of a pool worker counts as an attempt, and nothing else that ends a connection does.

use std::time::Duration;

use runnel_client::protocol::{HoldOperation, Operation, Suspension};
use runnel_client::{Paused, ShardId, TopicChange};
use runnel_proto::Code;
use runnel_sim::{ClientId, HoldId, Setup, Subject, Terms, WorkerId, World};

use crate::cast::*;

const fn millis(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

fn hire(world: &mut World) -> (ClientId, WorkerId) {
    let client = world.add_client();
    (client, world.join_pool(client, Terms { room: 8, ..Terms::new("default", GROUP) }))
}

fn await_loans(world: &mut World, worker: WorkerId, count: usize, within: Duration) -> HoldId {
    world.run_until("a worker has its loans", within, |world| world.worker(worker).loans.len() >= count);
    world.worker(worker).loans[count - 1]
}

/// Sends a message, and has a new worker borrow its channel.
fn busy_worker(world: &mut World, sender: ClientId) -> (ClientId, HoldId) {
    world.sent(sender);
    let (client, worker) = hire(world);
    (client, await_loans(world, worker, 1, seconds(1)))
}

fn paused(world: &mut World, client: ClientId, subject: &Subject) -> Paused {
    world.inspect(client, subject).unwrap().groups[0].paused.unwrap()
}

fn send_to(world: &mut World, client: ClientId, subject: &Subject) {
    let send = world.send(client, subject, 100);
    world.outcome(send).unwrap();
}

fn commit_all(world: &mut World, loan: HoldId) {
    world.run_until("a loan has its message", seconds(1), |world| !world.hold(loan).taken.is_empty());
    let commit = world.call_hold(loan, HoldOperation::Commit(*world.hold(loan).taken.last().unwrap()));
    world.outcome(commit).unwrap();
}

fn limit_attempts(world: &mut World, client: ClientId, max_attempts: u32) {
    let change =
        TopicChange { name: "default".into(), max_attempts: Some(max_attempts), ..Default::default() };
    assert_eq!(world.ask(client, Operation::SetTopic(change)), Ok(()));
}

/// Has a new worker borrow so many channels, and die.
fn lose_a_worker(world: &mut World, loans: usize) {
    let (client, worker) = hire(world);
    await_loans(world, worker, loans, seconds(40));
    world.kill_client(client);
}

#[test]
fn a_dead_worker_s_channel_is_lent_within_a_second_and_a_commit_clears_the_attempt() {
    play(3, |world, client| {
        let ((victim, _), (_, heir)) = (busy_worker(world, client), hire(world));
        world.kill_client(victim);
        let loan = await_loans(world, heir, 1, millis(700));
        assert_eq!(world.hold(loan).held.unwrap().paused, Paused { attempts: 1, ..Paused::default() });
        commit_all(world, loan);
        assert_eq!(paused(world, client, &chat()), Paused::default());
    });
}

/// `chat` takes 4 s and has lost two workers. Each of two workers dies 100 ms after it gets one of the new poison messages.
#[test]
fn a_stream_of_poison_messages_stops_no_bystander() {
    play(3, |world, client| {
        limit_attempts(world, client, 2);
        world.sent(client);
        lose_a_worker(world, 1);
        lose_a_worker(world, 1);
        let (mut workers, mut worked) = ([hire(world), hire(world)], 0);
        for step in 0..600 {
            if step % 3 == 0 && step < 100 {
                send_to(world, client, &Subject::new("default", &format!("bad{step}")));
            }
            world.run_for(millis(100));
            for hired in &mut workers {
                let loans = world.worker(hired.1).loans.clone();
                if loans.iter().any(|&loan| *world.hold(loan).subject() != chat()) {
                    world.kill_client(hired.0);
                    *hired = hire(world);
                } else if let Some(&loan) = loans.first() {
                    worked += 1;
                    if worked == 40 {
                        commit_all(world, loan);
                    }
                }
            }
        }
        assert_eq!(world.inspect(client, &chat()).unwrap().groups[0].unread, 0);
        workers.into_iter().for_each(|(_, worker)| world.leave_pool(worker));
    });
}

/// `chat` needs 6 s at a stretch. Twenty poison messages kill two workers at once, and each is back after 2 s.
#[test]
fn a_job_gets_through_while_poison_messages_kill_every_worker_as_it_starts() {
    play_so_often(3, modelled, |world, client| {
        limit_attempts(world, client, 3);
        world.sent(client);
        let hire = |world: &mut World| {
            let member = world.add_client();
            (member, world.join_pool(member, Terms { room: 64, ..Terms::new("default", GROUP) }))
        };
        // Each has the step at which it began the job, or at which it died.
        let mut workers = [(None, -20); 2];
        for step in 0..900 {
            if step % 10 == 0 && step < 200 {
                send_to(world, client, &Subject::new("default", &format!("bad{step}")));
            }
            world.run_for(millis(100));
            for (hired, since) in &mut workers {
                let Some((member, worker)) = *hired else {
                    *hired = (step >= *since + 20).then(|| hire(world));
                    *since = if hired.is_some() { step } else { *since };
                    continue;
                };
                let loans = world.worker(worker).loans.clone();
                if loans.iter().any(|&loan| *world.hold(loan).subject() != chat()) {
                    world.kill_client(member);
                    (*hired, *since) = (None, step);
                } else if loans.is_empty() {
                    *since = step;
                } else if step >= *since + 60 {
                    commit_all(world, loans[0]);
                    return workers.iter().flat_map(|it| it.0).for_each(|(it, _)| world.close_client(it));
                }
            }
        }
        panic!("the job is not done: {:?}", paused(world, client, &chat()));
    });
}

/// Has a new worker borrow these channels, commit their messages and leave. Each must then have nothing unread.
fn assert_a_new_worker_finishes(world: &mut World, client: ClientId, subjects: &[Subject]) {
    let (_, worker) = hire(world);
    for count in 1..=subjects.len() {
        let loan = await_loans(world, worker, count, seconds(20));
        commit_all(world, loan);
    }
    world.leave_pool(worker);
    for subject in subjects {
        let group = &world.inspect(client, subject).unwrap().groups[0];
        assert_eq!((group.unread, group.paused), (0, Some(Paused::default())));
        world.read_all(client, subject);
    }
}

fn resume(world: &mut World, client: ClientId, subject: &Subject) {
    let resume = world.call(client, subject, None, Operation::Resume);
    world.outcome(resume).unwrap();
}

/// Hires a worker as the turns layer does, and waits for its loan.
fn busy_server(world: &mut World) -> (ClientId, HoldId) {
    let client = world.add_client();
    let terms = Terms { deadline: seconds(4), keeps_alive: true, ..Terms::new("default", GROUP) };
    let worker = world.join_pool(client, terms);
    let loan = await_loans(world, worker, 1, seconds(20));
    (client, loan)
}

#[test]
fn a_message_that_freezes_workers_backs_off() {
    play(3, |world, client| {
        limit_attempts(world, client, 3);
        world.sent(client);
        let mut frozen = Vec::new();
        for attempts in 1..=4 {
            frozen.push(busy_server(world));
            world.freeze(frozen[attempts - 1].0);
            world.run_for(millis(4_200));
            let paused = paused(world, client, &chat());
            assert_eq!((paused.attempts as usize, paused.parked), (attempts, false));
        }
        world.run_for(seconds(15));
        assert!(is_crash_looping(world, client));
        frozen.iter().for_each(|&(server, _)| world.thaw(server));
        world.run_for(seconds(1));
        assert!(frozen.iter().all(|&(_, loan)| world.hold(loan).lost == Some(Code::LoanOverrun)));
    });
}

#[test]
fn an_overrun_counts_only_if_a_worker_that_keeps_its_loans_alive_is_silent() {
    for keeps_alive in [false, true] {
        play(3, |world, client| {
            world.sent(client);
            let member = world.add_client();
            let terms = Terms { deadline: seconds(4), keeps_alive, ..Terms::new("default", GROUP) };
            let worker = world.join_pool(member, terms);
            await_loans(world, worker, 1, seconds(1));
            if !keeps_alive {
                world.freeze(member);
            }
            world.run_for(seconds(3));
            world.sent(if keeps_alive { member } else { client });
            world.run_for(seconds(2));
            assert_eq!(paused(world, client, &chat()).attempts, 0);
            world.thaw(member);
        });
    }
}

#[test]
fn a_worker_that_was_only_cut_off_has_its_overrun_taken_back() {
    // After the short cut it still has its connection, and after the long one it opens the shard again.
    for cut in [millis(1_500), seconds(10)] {
        play(1, |world, client| {
            world.sent(client);
            let (server, loan) = busy_server(world);
            world.stall_requests(server, A);
            world.run_for(seconds(3));
            world.call_hold(loan, HoldOperation::Extend(seconds(4)));
            world.run_for(cut);
            world.heal();
            world.run_for(seconds(2));
            assert_eq!(paused(world, client, &chat()).attempts, 0);
        });
    }
}

#[test]
fn a_worker_whose_open_waits_for_the_log_is_not_taken_for_frozen() {
    play(3, |world, client| {
        world.sent(client);
        let (server, _) = busy_server(world);
        world.run_for(millis(3_830));
        // The new connection's `Open` waits for this send until after the deadline.
        world.slow_links(None, millis(130));
        world.send(client, &Subject::new("default", "other"), 100);
        world.run_for(millis(10));
        world.delay_closes(seconds(2));
        world.break_connection(server, A);
        world.run_for(seconds(1));
        world.heal();
        assert_eq!(paused(world, client, &chat()).attempts, 0);
    });
}

#[test]
fn a_relay_s_silence_is_not_a_worker_s_freeze() {
    for is_relay_at_fault in [true, false] {
        play(3, |world, client| {
            world.sent(client);
            let (server, loan) = busy_server(world);
            world.cut_client(server, A);
            world.cut_client(server, C);
            let extend = world.call_hold(loan, HoldOperation::Extend(seconds(4)));
            world.outcome(extend).unwrap();
            if is_relay_at_fault {
                world.pause(B);
                world.call_hold(loan, HoldOperation::Extend(seconds(4)));
            } else {
                world.freeze(server);
            }
            world.run_for(seconds(5));
            assert_eq!(paused(world, client, &chat()).attempts, u32::from(!is_relay_at_fault));
            world.thaw(server);
        });
    }
}

#[test]
fn a_distant_relay_s_silence_is_not_a_worker_s_freeze() {
    fall_silent_in_a_large_cluster(true);
}

#[test]
fn a_freeze_behind_a_distant_relay_counts() {
    fall_silent_in_a_large_cluster(false);
}

/// Only a near relay exchanges heartbeats with the leader of its own accord.
fn fall_silent_in_a_large_cluster(is_relay_at_fault: bool) {
    for (is_near, kind) in [(true, "near"), (false, "distant")] {
        let mut world = World::ready(Setup { shards: 12, ..Setup::plain(12, 0) });
        world.run_for(seconds(10));
        // The control group, which is shard 0, exchanges heartbeats with every node.
        let shards = |node| Vec::from_iter(world.status(node).unwrap().replicas.iter().map(|it| it.shard));
        let leaders = (1..=12).map(|shard| world.leader(ShardId(shard)).unwrap());
        let mut channels = world.one_in_each_shard("chat").into_iter().zip(leaders);
        let (channel, leader) = channels.find(|&(_, leader)| !shards(leader).contains(&0)).unwrap();
        let shares_a_shard = |node| shards(node).iter().any(|shard| shards(leader).contains(shard));
        let fits =
            |&node: &_| node != leader && !shards(node).contains(&0) && shares_a_shard(node) == is_near;
        let relay = world.node_ids().into_iter().rfind(fits).unwrap();

        let [client, server] = [(); 2].map(|()| world.add_client());
        send_to(&mut world, client, &channel);
        let others = world.node_ids().into_iter().filter(|&node| node != relay);
        others.for_each(|node| world.cut_client(server, node));
        let terms = Terms { deadline: seconds(4), keeps_alive: true, ..Terms::new("default", GROUP) };
        let worker = world.join_pool(server, terms);
        let loan = await_loans(&mut world, worker, 1, seconds(10));
        let extend = world.call_hold(loan, HoldOperation::Extend(seconds(4)));
        world.outcome(extend).unwrap();
        if is_relay_at_fault {
            world.pause(relay);
            world.call_hold(loan, HoldOperation::Extend(seconds(4)));
        } else {
            world.freeze(server);
        }
        world.run_for(seconds(5));
        let attempts = paused(&mut world, client, &channel).attempts;
        assert_eq!(attempts, u32::from(!is_relay_at_fault), "behind a {kind} relay");
    }
}

/// One node, whose answers are compared with a model of its log.
fn modelled(seed: u64) -> Setup {
    let mut setup = Setup::plain(1, seed);
    setup.has_model = true;
    setup
}

/// Extends a loan each second, as a server of turns does for as long as it thinks that it has it.
fn keep_alive(world: &mut World, loan: HoldId, span: Duration) {
    for step in 1..=span.as_millis() / 100 {
        world.run_for(millis(100));
        if step % 10 == 0 && world.hold(loan).lost.is_none() {
            world.call_hold(loan, HoldOperation::Extend(seconds(4)));
        }
    }
}

/// Sends a message that loses so many workers that one more quick death puts it in a crash loop.
fn approach_crash_loop(world: &mut World, client: ClientId) {
    limit_attempts(world, client, 2);
    world.sent(client);
    (0..3).for_each(|_| lose_a_worker(world, 1));
}

/// Whether that death has been counted, and the channel backs off without being parked.
fn is_crash_looping(world: &mut World, client: ClientId) -> bool {
    matches!(paused(world, client, &chat()), Paused { attempts: 4, parked: false, retry_at: 1.., .. })
}

/// Takes a client's machine off the network, with no connection closed.
fn vanish(world: &mut World, client: ClientId) {
    world.node_ids().into_iter().for_each(|node| world.cut_client(client, node));
}

#[test]
fn a_worker_that_is_back_from_a_cut_ends_the_crash_loop_that_it_began() {
    // The first cut leaves the connection as it is.
    for cut in [millis(4_300), seconds(10)] {
        play_on(modelled, |world, client| {
            approach_crash_loop(world, client);
            let (server, loan) = busy_server(world);
            world.cut_client(server, A);
            keep_alive(world, loan, cut);
            assert!(is_crash_looping(world, client));
            world.heal();
            world.run_until("the back-off ends", seconds(4), |world| !is_crash_looping(world, client));
            assert_eq!(paused(world, client, &chat()), Paused { attempts: 3, ..Paused::default() });
        });
    }
}

#[test]
fn a_holder_ends_a_parking_only_after_it_has_committed_the_message() {
    play_on(modelled, |world, client| {
        limit_attempts(world, client, 1);
        let (poison, next) = (world.sent(client), world.sent(client));
        let hold = world.attached(client);
        world.await_message(hold, poison);
        let call = |world: &mut World, operation| {
            let call = world.call_hold(hold, operation);
            world.outcome(call).is_ok()
        };
        assert!(call(world, HoldOperation::Fail));
        assert!(!call(world, HoldOperation::Resume));
        assert!(paused(world, client, &chat()).parked);
        assert!(call(world, HoldOperation::Commit(poison)) && call(world, HoldOperation::Resume));
        assert_eq!(paused(world, client, &chat()), Paused::default());
        world.await_message(hold, next);
    });
}

#[test]
fn a_frozen_relay_costs_a_loan_no_attempt() {
    play(3, |world, client| {
        approach_crash_loop(world, client);
        let (server, loan) = busy_server(world);
        world.cut_client(server, A);
        world.cut_client(server, C);
        world.break_connection(server, A);
        keep_alive(world, loan, seconds(3));
        assert_eq!(world.hold(loan).lost, None);
        world.pause(B);
        keep_alive(world, loan, seconds(8));
        world.heal();
        world.run_for(seconds(3));
        let Paused { attempts, parked, .. } = paused(world, client, &chat());
        assert_eq!((attempts, parked), (3, false));
    });
}

#[test]
fn a_holder_gets_the_message_when_the_worker_that_began_its_crash_loop_is_back_from_a_cut() {
    play(3, |world, client| {
        approach_crash_loop(world, client);
        let (server, loan) = busy_server(world);
        vanish(world, server);
        keep_alive(world, loan, seconds(10));
        assert!(is_crash_looping(world, client));
        let hold = world.attached(client);
        world.run_for(seconds(1));
        assert_eq!(world.hold(hold).taken, []);
        world.heal();
        world.run_until("the holder has it", seconds(2), |world| !world.hold(hold).taken.is_empty());
    });
}

#[test]
fn a_holder_s_commit_ends_a_crash_loop() {
    play_on(modelled, |world, client| {
        approach_crash_loop(world, client);
        let (first, second) = (world.last(client).unwrap(), world.sent(client));
        let (server, loan) = busy_server(world);
        vanish(world, server);
        keep_alive(world, loan, seconds(5));
        world.kill_client(server);
        assert!(is_crash_looping(world, client));
        let hold = world.attached(client);
        let commit = world.call_hold(hold, HoldOperation::Commit(first));
        world.outcome(commit).unwrap();
        world.await_message(hold, second);
    });
}

/// Hires a worker that does not keep its loans alive, and waits for its loan.
fn slow_worker(world: &mut World, deadline: Duration) -> ClientId {
    let client = world.add_client();
    let worker = world.join_pool(client, Terms { deadline, ..Terms::new("default", GROUP) });
    await_loans(world, worker, 1, seconds(10));
    client
}

#[test]
fn machines_that_vanish_together_all_cost_their_attempts() {
    play_so_often(1, modelled, |world, client| {
        let subjects =
            Vec::from_iter((0..600).map(|number| Subject::new("default", &format!("job-{number}"))));
        subjects.iter().for_each(|subject| _ = world.send(client, subject, 10));
        let members = [(); 2].map(|()| {
            let member = world.add_client();
            let terms = Terms { deadline: seconds(10), room: 300, ..Terms::new("default", GROUP) };
            let worker = world.join_pool(member, terms);
            await_loans(world, worker, 300, seconds(2));
            member
        });
        members.into_iter().for_each(|member| vanish(world, member));
        world.run_for(seconds(11));
        assert!(subjects.iter().step_by(25).all(|subject| paused(world, client, subject).attempts == 1));
    });
}

#[test]
fn a_message_that_takes_machines_down_costs_an_attempt_for_each() {
    play_so_often(1, modelled, |world, client| {
        limit_attempts(world, client, 2);
        world.sent(client);
        // The node closes a silent connection before the longest of these deadlines.
        for (attempts, deadline) in (1..).zip([4, 90, 10].map(seconds)) {
            let member = slow_worker(world, deadline);
            vanish(world, member);
            world.run_for(deadline + millis(200));
            assert_eq!(paused(world, client, &chat()).attempts, attempts);
        }
    });
}

/// How long the channel backs off from now, measured by when a new worker gets it. That worker dies at once.
fn time_to_next_death(world: &mut World) -> Duration {
    let (began, (member, worker)) = (world.now(), hire(world));
    await_loans(world, worker, 1, seconds(600));
    world.kill_client(member);
    world.now() - began
}

#[test]
fn deaths_back_a_channel_off_for_ever_longer_and_it_goes_on_unaided() {
    play_so_often(2, modelled, |world, client| {
        approach_crash_loop(world, client);
        let waits = [(); 2].map(|()| time_to_next_death(world).as_secs());
        assert!((4..=17).contains(&waits[0]) && (16..=33).contains(&waits[1]), "{waits:?}");
        let (_, worker) = hire(world);
        world.run_for(seconds(128));
        assert!(world.worker(worker).loans.is_empty() && !paused(world, client, &chat()).parked);
        let loan = await_loans(world, worker, 1, seconds(386));
        commit_all(world, loan);
        assert_eq!(paused(world, client, &chat()), Paused::default());
    });
}

#[test]
fn a_crash_loop_outlasts_a_failover_and_ends_with_a_resume() {
    play(3, |world, client| {
        approach_crash_loop(world, client);
        lose_a_worker(world, 1);
        world.run_for(seconds(1));
        world.kill(A);
        let (_, worker) = hire(world);
        world.run_for(seconds(8));
        assert!(is_crash_looping(world, client));
        resume(world, client, &chat());
        let loan = await_loans(world, worker, 1, seconds(1));
        assert_eq!(world.hold(loan).held.unwrap().paused, Paused::default());
        commit_all(world, loan);
    });
}

#[test]
fn a_slow_reconnect_parks_nothing_and_ends_its_crash_loop() {
    play_on(modelled, |world, client| {
        approach_crash_loop(world, client);
        let (slow, worker) = hire(world);
        await_loans(world, worker, 1, seconds(20));
        world.freeze(slow);
        world.kill_connections(slow);
        world.run_for(seconds(10));
        assert!(is_crash_looping(world, client));
        world.thaw(slow);
        await_loans(world, worker, 2, seconds(2));
        assert_eq!(paused(world, client, &chat()), Paused { attempts: 3, ..Paused::default() });
    });
}

/// Runs a poison message, which kills its worker after `fuse`, beside 20 jobs that outlast the test.
/// Gives how many workers die in three minutes, and the longest that any of the jobs is without a worker in all.
fn poison_a_busy_pool(world: &mut World, client: ClientId, size: usize, fuse: Duration) -> (u32, Duration) {
    const STEP: Duration = millis(100);
    let hire = |world: &mut World| {
        let member = world.add_client();
        let terms = Terms { room: 64, deadline: seconds(600), ..Terms::new("default", GROUP) };
        (member, world.join_pool(member, terms), Duration::ZERO)
    };
    limit_attempts(world, client, 3);
    let jobs = Vec::from_iter((0..20).map(|number| Subject::new("default", &format!("job{number}"))));
    jobs.iter().chain([&chat()]).for_each(|subject| send_to(world, client, subject));
    let mut workers = Vec::from_iter((0..size).map(|_| hire(world)));
    let (mut deaths, mut waits) = (0, vec![Duration::ZERO; jobs.len()]);
    for _ in 0..1_800 {
        world.run_for(STEP);
        let has = |world: &World, worker, subject: &Subject| {
            world.worker(worker).loans.iter().any(|&loan| world.hold(loan).subject() == subject)
        };
        for (job, wait) in jobs.iter().zip(&mut waits) {
            *wait += STEP * u32::from(!workers.iter().any(|hired| has(world, hired.1, job)));
        }
        for hired in &mut workers {
            hired.2 += STEP * u32::from(has(world, hired.1, &chat()));
            if hired.2 >= fuse {
                world.kill_client(hired.0);
                (*hired, deaths) = (hire(world), deaths + 1);
            }
        }
    }
    assert!(!paused(world, client, &chat()).parked);
    workers.into_iter().for_each(|(member, ..)| world.close_client(member));
    (deaths, waits.into_iter().max().unwrap())
}

#[test]
fn a_poison_message_soon_backs_off_and_costs_the_jobs_beside_it_under_a_minute() {
    for (size, fuse) in [(1, millis(100)), (3, millis(100)), (1, seconds(14)), (3, seconds(14))] {
        play_so_often(3, modelled, |world, client| {
            let (deaths, wait) = poison_a_busy_pool(world, client, size, fuse);
            assert!(deaths <= 6 && wait < seconds(60), "{size} workers, {fuse:?}: {deaths} deaths, {wait:?}");
        });
    }
}

#[test]
fn a_worker_that_vanishes_during_a_very_short_loan_costs_an_attempt() {
    play(3, |world, client| {
        world.sent(client);
        let member = slow_worker(world, seconds(1));
        vanish(world, member);
        world.run_for(seconds(2));
        assert_eq!(paused(world, client, &chat()).attempts, 1, "a vanished worker has cost no attempt");
    });
}

#[test]
fn a_blocked_worker_behind_a_relay_costs_no_attempt_for_a_cut_that_has_long_ended() {
    play(3, |world, client| {
        world.sent(client);
        let member = slow_worker(world, seconds(20));
        world.cut_client(member, A);
        world.sent(member);
        vanish(world, member);
        // The delivery is not acknowledged, and the relay says so.
        world.sent(client);
        world.freeze(member);
        world.run_for(seconds(3));
        world.unstall(member);
        world.run_for(seconds(21));
        assert_eq!(paused(world, client, &chat()).attempts, 0);
    });
}

#[test]
fn a_worker_that_vanishes_behind_a_relay_costs_an_attempt() {
    play(3, |world, client| {
        world.sent(client);
        let member = slow_worker(world, seconds(10));
        world.cut_client(member, A);
        world.sent(member);
        vanish(world, member);
        world.run_for(seconds(11));
        assert_eq!(paused(world, client, &chat()).attempts, 1, "a vanished worker has cost no attempt");
    });
}

#[test]
fn a_worker_that_seemed_to_have_vanished_takes_its_attempt_back_with_any_request() {
    play(1, |world, client| {
        world.sent(client);
        let member = slow_worker(world, seconds(4));
        world.freeze(member);
        vanish(world, member);
        world.run_for(millis(4_200));
        assert_eq!(paused(world, client, &chat()).attempts, 1);
        world.heal();
        world.thaw(member);
        world.run_for(seconds(2));
        assert_eq!(paused(world, client, &chat()).attempts, 0);
    });
}

#[test]
fn a_worker_that_vanishes_during_a_suspension_or_a_pause_of_its_leader_costs_no_attempt() {
    for is_suspended in [false, true] {
        play(1, |world, client| {
            world.sent(client);
            let member = slow_worker(world, seconds(4));
            vanish(world, member);
            world.run_for(seconds(3));
            if is_suspended {
                let suspend = world.call(client, &chat(), None, |chat| {
                    Operation::Suspend(chat, Suspension::For(seconds(1)))
                });
                world.outcome(suspend).unwrap();
            } else {
                world.pause(A);
                world.run_for(seconds(2));
                world.unpause(A);
            }
            world.run_for(seconds(3));
            assert_eq!(paused(world, client, &chat()).attempts, 0);
        });
    }
}

#[test]
fn workers_that_wake_from_a_freeze_and_open_the_shard_again_take_no_deaths_back() {
    // After a minute the leader has closed their connections. Otherwise it is a failover that has them open the shard.
    for freeze in [seconds(5), seconds(70)] {
        play(3, |world, client| {
            limit_attempts(world, client, 2);
            world.sent(client);
            let mut frozen = Vec::new();
            for _ in 0..3 {
                let (server, _) = busy_server(world);
                world.freeze(server);
                frozen.push(server);
                world.run_for(millis(4_200));
            }
            // Otherwise a server that wakes would borrow the channel, and overrun again.
            world.attached(client);
            world.run_for(freeze);
            frozen.into_iter().for_each(|server| world.thaw(server));
            world.run_for(seconds(2));
            world.kill(A);
            world.run_for(seconds(5));
            let Paused { attempts, parked, .. } = paused(world, client, &chat());
            assert_eq!((attempts, parked), (3, false));
        });
    }
}

#[test]
fn a_worker_that_wakes_from_a_freeze_and_opens_the_shard_again_takes_no_death_back() {
    play(3, |world, client| {
        world.sent(client);
        let (server, _) = busy_server(world);
        world.freeze(server);
        // After a minute the leader has closed its connection.
        world.run_for(seconds(70));
        assert_eq!(paused(world, client, &chat()).attempts, 1);
        world.thaw(server);
        world.run_for(seconds(2));
        assert_eq!(paused(world, client, &chat()).attempts, 1);
    });
}

#[test]
fn a_death_that_a_resume_has_cleared_is_not_taken_back_from_a_later_one() {
    play_on(modelled, |world, client| {
        let (slow, _) = busy_worker(world, client);
        world.freeze(slow);
        world.kill_connections(slow);
        world.run_for(seconds(1));
        let resume = world.call(client, &chat(), None, Operation::Resume);
        world.outcome(resume).unwrap();
        lose_a_worker(world, 1);
        world.run_for(seconds(1));
        world.thaw(slow);
        world.run_for(seconds(2));
        assert_eq!(paused(world, client, &chat()).attempts, 1);
    });
}

#[test]
fn a_flood_of_late_extends_logs_one_acquittal() {
    play_on(modelled, |world, client| {
        world.sent(client);
        let (server, loan) = busy_server(world);
        world.cut_client(server, A);
        world.run_for(seconds(3));
        (0..100).for_each(|_| _ = world.call_hold(loan, HoldOperation::Extend(seconds(4))));
        world.run_for(millis(1_500));
        assert_eq!(paused(world, client, &chat()).attempts, 1);
        // They all wait for this send's round through the log.
        world.hang_disk(A);
        world.send(client, &chat(), 100);
        world.run_for(millis(10));
        world.unstall(server);
        world.run_for(millis(100));
        world.heal();
        world.run_for(seconds(1));
        // The model of the log objects to a second acquittal.
        assert_eq!(paused(world, client, &chat()).attempts, 0);
    });
}

/// A death cannot be traced to one of a worker's messages, so each may be charged.
#[test]
fn a_bystander_that_shares_three_deaths_with_a_poison_message_goes_on() {
    play(3, |world, client| {
        limit_attempts(world, client, 3);
        let subjects = [chat(), Subject::new("default", "poison")];
        subjects.iter().for_each(|it| send_to(world, client, it));
        (0..3).for_each(|_| lose_a_worker(world, 2));
        world.run_for(seconds(1));
        let Paused { attempts, parked, .. } = paused(world, client, &chat());
        assert!(attempts <= 3 && !parked, "after {attempts} attempts, parked is {parked}");
        assert_a_new_worker_finishes(world, client, &subjects);
    });
}

#[test]
fn a_leader_that_was_paused_takes_no_worker_for_frozen() {
    play(1, |world, client| {
        world.sent(client);
        let (server, _) = busy_server(world);
        world.freeze(server);
        world.pause(A);
        world.run_for(seconds(6));
        world.unpause(A);
        world.run_for(seconds(1));
        assert_eq!(paused(world, client, &chat()).attempts, 0);
        world.thaw(server);
    });
}

#[test]
fn a_slow_worker_s_attempt_is_taken_back_after_a_failover_or_a_restart_of_all_nodes() {
    for victims in [&[A][..], &[A, B, C]] {
        play(3, |world, client| {
            let (member, _) = busy_worker(world, client);
            world.freeze(member);
            world.kill_connections(member);
            // A checkpoint is made meanwhile.
            world.run_for(seconds(15));
            victims.iter().for_each(|&node| world.kill(node));
            world.run_for(seconds(2));
            victims.iter().for_each(|&node| world.start(node));
            world.run_for(seconds(5));
            assert_eq!(paused(world, client, &chat()).attempts, 1);
            world.thaw(member);
            world.run_for(seconds(5));
            assert_eq!(paused(world, client, &chat()), Paused::default());
        });
    }
}

#[test]
fn a_worker_that_reconnects_keeps_its_loan_even_while_the_log_is_stalled() {
    play(3, |world, client| {
        let (member, loan) = busy_worker(world, client);
        [A, B, C].into_iter().for_each(|node| world.slow_disk(node, Some(millis(700))));
        world.send(client, &chat(), 100);
        world.run_for(millis(10));
        world.break_connection(member, A);
        world.run_for(seconds(2));
        world.heal();
        world.run_for(seconds(2));
        assert_eq!((paused(world, client, &chat()).attempts, world.hold(loan).lost), (0, None));
    });
}

#[test]
fn a_worker_that_is_back_before_its_old_connection_is_seen_to_close_keeps_its_loan() {
    keeps_its_loan_although_the_close_is_late(|world, node| world.slow_disk(node, Some(millis(700))));
    // A slow disk may by chance be quick enough for the `Open` to be bound before the grace ends.
    keeps_its_loan_although_the_close_is_late(|world, node| world.slow_syncs(node, millis(900)));
}

fn keeps_its_loan_although_the_close_is_late(slow_down: fn(&mut World, runnel_client::NodeId)) {
    play(3, |world, client| {
        let (member, loan) = busy_worker(world, client);
        // The new connection's `Open` waits for this send's round through the log.
        [A, B, C].into_iter().for_each(|node| slow_down(world, node));
        world.send(client, &chat(), 100);
        world.run_for(millis(10));
        world.delay_closes(millis(250));
        world.break_connection(member, A);
        world.run_for(seconds(2));
        world.heal();
        world.run_for(seconds(2));
        assert_eq!((paused(world, client, &chat()).attempts, world.hold(loan).lost), (0, None));
    });
}

#[test]
fn a_worker_that_is_slow_to_reconnect_has_its_attempts_taken_back() {
    play(3, |world, client| {
        let (member, _) = busy_worker(world, client);
        for _ in 0..4 {
            world.freeze(member);
            world.kill_connections(member);
            world.run_for(seconds(1));
            assert_eq!(paused(world, client, &chat()).attempts, 1);
            world.thaw(member);
            world.run_for(seconds(2));
            assert_eq!(paused(world, client, &chat()), Paused::default());
        }
    });
}

#[test]
fn a_worker_that_comes_back_takes_no_attempt_from_a_later_message() {
    play(3, |world, client| {
        let (slow, slow_worker) = hire(world);
        world.sent(client);
        await_loans(world, slow_worker, 1, seconds(1));
        world.freeze(slow);
        world.kill_connections(slow);
        let (victim, worker) = hire(world);
        let loan = await_loans(world, worker, 1, seconds(1));
        commit_all(world, loan);
        world.sent(client);
        await_loans(world, worker, 2, seconds(1));
        world.kill_client(victim);
        world.run_for(seconds(1));
        world.thaw(slow);
        world.run_for(seconds(2));
        assert_eq!(paused(world, client, &chat()).attempts, 1);
    });
}

#[test]
fn a_worker_s_death_behind_a_relay_counts() {
    play(3, |world, client| {
        let (member, loan) = busy_worker(world, client);
        world.cut_client(member, A);
        let position = world.sent(member);
        world.await_message(loan, position);
        let (_, heir) = hire(world);
        world.kill_client(member);
        let loan = await_loans(world, heir, 1, millis(700));
        assert_eq!(world.hold(loan).held.unwrap().paused.attempts, 1);
    });
}

#[test]
fn a_relay_s_death_is_not_a_worker_s() {
    play(3, |world, client| {
        let (member, loan) = busy_worker(world, client);
        world.cut_client(member, A);
        world.cut_client(member, C);
        let position = world.sent(member);
        world.await_message(loan, position);
        // The worker can reach no other node, so it stays away for longer than a dead one is awaited.
        world.kill(B);
        world.run_for(seconds(5));
        assert_eq!(paused(world, client, &chat()).attempts, 0);
    });
}

#[test]
fn a_new_leader_waits_as_long_as_ever_and_counts_no_attempt() {
    play(3, |world, client| {
        let ((member, _), (_, heir)) = (busy_worker(world, client), hire(world));
        // In a cluster that has only just started, the shard may change leader twice, and each leader waits afresh.
        world.run_for(seconds(5));
        world.freeze(member);
        world.kill(A);
        world.run_until("B leads", seconds(5), |world| world.leader(SHARD) == Some(B));
        world.run_for(millis(2_600));
        assert_eq!(world.worker(heir).loans, []);
        let loan = await_loans(world, heir, 1, seconds(1));
        assert_eq!(world.hold(loan).held.unwrap().paused.attempts, 0);
    });
}

#[test]
fn a_living_worker_keeps_its_loan_through_a_pause_of_its_leader() {
    // The connection breaks during the pause, or just before it. The worker is then slow to try again.
    for breaks_first in [false, true] {
        play(1, |world, client| {
            let (member, loan) = busy_worker(world, client);
            if !breaks_first {
                world.pause(A);
            }
            world.freeze(member);
            world.break_connection(member, A);
            world.run_for(millis(100));
            if breaks_first {
                world.pause(A);
            }
            world.run_for(seconds(1));
            world.unpause(A);
            world.run_for(seconds(1));
            world.thaw(member);
            world.run_for(seconds(1));
            assert_eq!((paused(world, client, &chat()).attempts, world.hold(loan).lost), (0, None));
        });
    }
}

#[test]
fn a_leader_that_was_paused_counts_no_attempt() {
    // The connection closes during the pause, or just before it. The leader cannot tell whether the worker gave up on it.
    for breaks_first in [false, true] {
        play(1, |world, client| {
            let ((member, _), (_, heir)) = (busy_worker(world, client), hire(world));
            if !breaks_first {
                world.pause(A);
            }
            world.kill_client(member);
            world.run_for(millis(100));
            if breaks_first {
                world.pause(A);
            }
            world.run_for(seconds(1));
            world.unpause(A);
            world.run_for(seconds(1));
            assert_eq!(world.worker(heir).loans, []);
            let loan = await_loans(world, heir, 1, seconds(3));
            assert_eq!(world.hold(loan).held.unwrap().paused.attempts, 0);
        });
    }
}

#[test]
fn a_graceful_stop_counts_no_attempt_at_any_moment_of_a_borrow() {
    for delay in (0..40).map(|step| Duration::from_micros(step * 500)) {
        play_so_often(
            3,
            |seed| Setup::plain(3, seed),
            |world, client| {
                let (member, _) = hire(world);
                world.run_for(seconds(1));
                world.send(client, &chat(), 100);
                world.run_for(delay);
                world.close_client(member);
                world.run_for(seconds(2));
                assert_eq!(paused(world, client, &chat()).attempts, 0);
            },
        );
    }
}

#[test]
fn a_worker_that_dies_at_any_moment_of_a_borrow_is_replaced_within_a_second() {
    for delay in (0..40).map(|step| Duration::from_micros(step * 500)) {
        play_so_often(
            3,
            |seed| Setup::plain(3, seed),
            |world, client| {
                let (member, _) = hire(world);
                world.run_for(seconds(1));
                world.send(client, &chat(), 100);
                world.run_for(delay);
                world.kill_client(member);
                let (_, heir) = hire(world);
                await_loans(world, heir, 1, millis(700));
            },
        );
    }
}

/// Hires a worker whose handler goes on after its loan has overrun, and waits until it has.
fn straggling_worker(world: &mut World) -> (ClientId, HoldId) {
    let client = world.add_client();
    let worker =
        world.join_pool(client, Terms { deadline: seconds(3), room: 1, ..Terms::new("default", GROUP) });
    let loan = await_loans(world, worker, 1, seconds(10));
    world.stall(loan);
    world.run_for(seconds(4));
    (client, loan)
}

#[test]
fn a_death_counts_against_an_overrun_loan_only_until_its_handler_lets_go() {
    for (lets_go, closes, attempts) in [(false, false, 1), (true, false, 0), (false, true, 0)] {
        play_so_often(2, modelled, |world, client| {
            world.sent(client);
            let (member, loan) = straggling_worker(world);
            let (_, heir) = hire(world);
            await_loans(world, heir, 1, seconds(1));
            if lets_go {
                world.go_on(loan);
                world.run_for(seconds(1));
            }
            if closes {
                world.close_client(member);
            } else {
                world.kill_client(member);
            }
            world.run_for(seconds(2));
            assert_eq!(paused(world, client, &chat()).attempts, attempts);
        });
    }
}

#[test]
fn a_message_that_kills_its_workers_after_their_deadlines_backs_off() {
    play_so_often(3, modelled, |world, client| {
        limit_attempts(world, client, 3);
        world.sent(client);
        let hire = |world: &mut World| {
            let member = world.add_client();
            let terms = Terms { deadline: seconds(3), room: 1, ..Terms::new("default", GROUP) };
            (member, world.join_pool(member, terms), 0)
        };
        let (mut workers, mut deaths) = ([(); 3].map(|()| hire(world)), 0);
        for _ in 0..1_200 {
            world.run_for(millis(100));
            for hired in &mut workers {
                let (member, worker, steps) = hired;
                let Some(&loan) = world.worker(*worker).loans.first() else { continue };
                world.stall(loan);
                *steps += 1;
                if *steps == 50 {
                    world.kill_client(*member);
                    (*hired, deaths) = (hire(world), deaths + 1);
                }
            }
        }
        assert!((4..=6).contains(&deaths), "it has killed {deaths} workers");
        world.run_for(seconds(1));
        assert!(matches!(paused(world, client, &chat()), Paused { parked: false, retry_at: 1.., .. }));
    });
}

/// To the leader, a machine that has vanished behind a proxy looks like this.
#[test]
fn a_minute_of_silence_counts_against_an_overrun_loan_until_its_worker_is_back() {
    for is_relayed in [false, true] {
        play(3, |world, client| {
            world.sent(client);
            let member = slow_worker(world, seconds(10));
            if is_relayed {
                world.cut_client(member, A);
                world.sent(member);
            }
            world.freeze(member);
            world.run_for(seconds(50));
            assert_eq!(paused(world, client, &chat()).attempts, 0);
            world.run_for(seconds(15));
            assert_eq!(paused(world, client, &chat()).attempts, 1, "relayed: {is_relayed}");
            world.thaw(member);
            world.run_for(seconds(10));
            assert_eq!(paused(world, client, &chat()).attempts, 0);
        });
    }
}
