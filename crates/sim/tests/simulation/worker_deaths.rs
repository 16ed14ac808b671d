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
    await_loans(world, worker, loans, seconds(10));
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

#[test]
fn a_message_that_kills_workers_is_parked_and_those_that_shared_its_workers_are_not() {
    for (max_attempts, expected_deaths) in [(1, 3), (2, 3), (3, 4)] {
        let setup = |seed| Setup::plain(3, seed);
        play_so_often(5, setup, |world, client| {
            limit_attempts(world, client, max_attempts);
            let others = ["a", "b", "c"].map(|name| Subject::new("default", name));
            others.iter().chain([&chat()]).for_each(|subject| send_to(world, client, subject));
            // The other channels take a second each, and `chat` kills its worker in half of that.
            let (mut deaths, (mut member, mut worker), mut handled) = (0, hire(world), 0);
            let end = world.now() + seconds(30);
            while world.now() < end {
                world.run_for(millis(500));
                let loans = world.worker(worker).loans[handled..].to_vec();
                handled += loans.len();
                if loans.iter().any(|&loan| *world.hold(loan).subject() == chat()) {
                    world.kill_client(member);
                    (deaths, (member, worker), handled) = (deaths + 1, hire(world), 0);
                    world.run_for(millis(400));
                } else {
                    loans.into_iter().for_each(|loan| commit_all(world, loan));
                }
            }
            assert_eq!((deaths, paused(world, client, &chat()).parked), (expected_deaths, true));
            for subject in &others {
                assert_eq!(world.inspect(client, subject).unwrap().groups[0].unread, 0);
            }
            world.leave_pool(worker);
        });
    }
}

#[test]
fn a_client_has_one_last_attempt_at_a_time_and_overdue_ordinary_loans_beside_it() {
    play(3, |world, client| {
        limit_attempts(world, client, 2);
        let [second, fresh] = ["second", "fresh"].map(|name| Subject::new("default", name));
        [&chat(), &second].into_iter().for_each(|subject| send_to(world, client, subject));
        lose_a_worker(world, 2);
        lose_a_worker(world, 2);
        let (member, worker) = hire(world);
        let twin = world.join_pool(member, Terms::new("default", GROUP));
        let loans = |world: &World| {
            let mut loans = [&world.worker(worker).loans[..], &world.worker(twin).loans].concat();
            loans.sort();
            loans
        };
        world.run_for(seconds(20));
        assert_eq!(loans(world).len(), 1);
        send_to(world, client, &fresh);
        world.run_for(millis(4_500));
        assert_eq!(loans(world).len(), 1);
        world.run_until("an ordinary channel is lent", seconds(1), |world| loans(world).len() == 2);
        send_to(world, client, &Subject::new("default", "next"));
        world.run_until("the next is not put off", millis(400), |world| loans(world).len() == 3);
        let isolated = loans(world)[0];
        commit_all(world, isolated);
        world.run_for(seconds(3));
        assert_eq!(loans(world).len(), 3, "a last attempt has begun beside other loans");
        loans(world)[1..].iter().for_each(|&loan| commit_all(world, loan));
        world.run_until("the other isolated one is lent", seconds(2), |world| loans(world).len() == 4);
        let second = loans(world)[3];
        commit_all(world, second);
    });
}

#[test]
fn a_client_has_one_isolated_loan_and_ordinary_ones_beside_it_until_another_is_overdue() {
    play(3, |world, client| {
        let [second, fresh] = ["second", "fresh"].map(|name| Subject::new("default", name));
        [&chat(), &second].into_iter().for_each(|subject| send_to(world, client, subject));
        lose_a_worker(world, 2);
        lose_a_worker(world, 2);
        let (member, worker) = hire(world);
        let twin = world.join_pool(member, Terms::new("default", GROUP));
        let loans = |world: &World| {
            let mut loans = [&world.worker(worker).loans[..], &world.worker(twin).loans].concat();
            loans.sort();
            loans
        };
        world.run_until("an isolated channel is lent", seconds(10), |world| !loans(world).is_empty());
        world.run_for(seconds(4));
        assert_eq!(loans(world).len(), 1);
        send_to(world, client, &fresh);
        world.run_until("an ordinary channel is lent", millis(150), |world| loans(world).len() == 2);
        world.run_until("the other isolated one is lent", millis(1_500), |world| loans(world).len() == 3);
        loans(world).into_iter().for_each(|loan| commit_all(world, loan));
    });
}

/// `chat` takes 4 s and has lost two workers. Each of two workers dies 100 ms after it gets one of the new poison messages.
#[test]
fn a_stream_of_poison_messages_parks_no_bystander() {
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

#[test]
fn a_last_attempt_waits_until_the_latest_loan_has_had_a_second_to_kill_its_worker() {
    play(3, |world, client| {
        limit_attempts(world, client, 2);
        world.sent(client);
        lose_a_worker(world, 1);
        lose_a_worker(world, 1);
        world.run_for(seconds(1));
        let (member, worker) = hire(world);
        let retry_at = paused(world, client, &chat()).retry_at;
        assert_ne!(retry_at, 0);
        // The back-off ends 1.5 s from now.
        world.run_for(seconds(1));
        send_to(world, client, &Subject::new("default", "poison"));
        await_loans(world, worker, 1, millis(150));
        world.run_for(millis(900));
        world.kill_client(member);
        world.run_for(seconds(1));
        assert_eq!(paused(world, client, &chat()), Paused { attempts: 2, ..Paused::default() });
    });
}

/// Has a new worker borrow these channels, commit their messages and leave. Each must then have nothing unread.
fn assert_a_new_worker_finishes(world: &mut World, client: ClientId, subjects: &[Subject]) {
    let (_, worker) = hire(world);
    for count in 1..=subjects.len() {
        let loan = await_loans(world, worker, count, seconds(10));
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

#[test]
fn a_last_attempt_that_waits_for_another_is_charged_nothing_and_goes_to_the_next_worker() {
    play(3, |world, client| {
        limit_attempts(world, client, 2);
        let subjects = [chat(), Subject::new("default", "second")];
        subjects.iter().for_each(|subject| send_to(world, client, subject));
        (0..2).for_each(|_| lose_a_worker(world, 2));
        let (member, worker) = hire(world);
        let loan = await_loans(world, worker, 1, seconds(10));
        world.run_for(seconds(10));
        world.kill_client(member);
        world.run_for(seconds(1));

        let lent = world.hold(loan).subject().clone();
        let waiting = subjects.iter().find(|&it| *it != lent).unwrap();
        assert_eq!(paused(world, client, waiting), Paused { attempts: 2, ..Paused::default() });
        assert_a_new_worker_finishes(world, client, std::slice::from_ref(waiting));
        resume(world, client, &lent);
        assert_a_new_worker_finishes(world, client, &[lent]);
    });
}

#[test]
fn a_poison_message_that_no_other_worker_takes_parks_no_bystander() {
    for has_failover in [false, true] {
        let setup = if has_failover { |seed| Setup::plain(3, seed) } else { modelled };
        play_on(setup, |world, client| {
            reach_last_attempt(world, client);
            let (member, worker) = hire(world);
            await_loans(world, worker, 1, seconds(10));
            let poison = Subject::new("default", "poison");
            send_to(world, client, &poison);
            await_loans(world, worker, 2, seconds(10));
            if has_failover {
                world.leave_pool(worker);
                world.kill(A);
                world.run_for(seconds(10));
            }
            world.kill_client(member);
            world.run_for(seconds(1));
            let Paused { attempts, parked, .. } = paused(world, client, &chat());
            assert_eq!((attempts, parked), (3, false));
            assert_eq!(paused(world, client, &poison), Paused { attempts: 1, ..Paused::default() });
            assert_a_new_worker_finishes(world, client, &[chat(), poison]);
        });
    }
}

#[test]
fn a_poison_message_that_was_there_first_and_kills_slowly_parks_no_bystander() {
    play(3, |world, client| {
        reach_last_attempt(world, client);
        let poison = Subject::new("default", "poison");
        send_to(world, client, &poison);
        let (member, worker) = hire(world);
        let loan = await_loans(world, worker, 1, seconds(1));
        assert_eq!(*world.hold(loan).subject(), poison);
        world.run_for(seconds(20));
        world.kill_client(member);
        world.run_for(seconds(1));
        assert_eq!(paused(world, client, &chat()), Paused { attempts: 2, ..Paused::default() });
    });
}

/// Has a new worker borrow a channel of its own, and gives that loan too.
fn worker_with_a_job(
    world: &mut World,
    sender: ClientId,
    name: &str,
    deadline: Duration,
) -> (ClientId, WorkerId, HoldId) {
    let member = world.add_client();
    let worker = world.join_pool(member, Terms { room: 8, deadline, ..Terms::new("default", GROUP) });
    world.run_for(millis(100));
    send_to(world, sender, &Subject::new("default", name));
    (member, worker, await_loans(world, worker, 1, seconds(1)))
}

#[test]
fn a_last_attempt_that_has_long_waited_for_another_loan_begins_beside_it_and_is_not_parked() {
    play_so_often(2, modelled, |world, client| {
        reach_last_attempt(world, client);
        let (member, worker, _) = worker_with_a_job(world, client, "endless", seconds(600));
        world.run_for(seconds(30));
        assert_eq!(world.worker(worker).loans.len(), 1);
        await_loans(world, worker, 2, seconds(5));
        world.run_for(millis(100));
        world.kill_client(member);
        world.run_for(seconds(1));
        let Paused { attempts, parked, .. } = paused(world, client, &chat());
        assert_eq!((attempts, parked), (3, false));
    });
}

#[test]
fn a_worker_that_runs_a_last_attempt_keeps_no_other_from_draining() {
    play_so_often(6, modelled, |world, client| {
        limit_attempts(world, client, 2);
        [chat(), Subject::new("default", "second")].iter().for_each(|it| send_to(world, client, it));
        (0..2).for_each(|_| lose_a_worker(world, 2));
        let (_, busy, job) = worker_with_a_job(world, client, "job", seconds(30));
        let (_, idle) = hire(world);
        await_loans(world, idle, 1, seconds(10));
        world.run_for(seconds(3));
        send_to(world, client, &Subject::new("default", "fresh"));
        world.run_for(seconds(1));
        commit_all(world, job);
        let loan = await_loans(world, busy, 2, seconds(1));
        assert_eq!(world.hold(loan).held.unwrap().paused.attempts, 2);
        [busy, idle].into_iter().for_each(|worker| world.leave_pool(worker));
    });
}

/// Sends a job each second to so many workers, until `chat`, which kills its worker after `fuse`, is parked.
/// Gives how many its last attempts have killed, and the longest time in which no job began.
fn park_in_a_busy_pool(
    world: &mut World,
    client: ClientId,
    count: usize,
    job: Duration,
    fuse: Duration,
) -> (u32, Duration) {
    let hire = |world: &mut World| {
        let client = world.add_client();
        let terms = Terms { room: 200, deadline: seconds(100), ..Terms::new("default", GROUP) };
        (client, world.join_pool(client, terms), Vec::new())
    };
    reach_last_attempt(world, client);
    let mut workers = Vec::from_iter((0..count).map(|_| hire(world)));
    let (mut deaths, mut last_begun, mut longest_gap) = (0, Duration::ZERO, Duration::ZERO);
    for step in 0..400 {
        let now = seconds(step);
        send_to(world, client, &Subject::new("default", &format!("job{step}")));
        world.run_for(seconds(1));
        if paused(world, client, &chat()).parked {
            workers.into_iter().for_each(|(member, ..)| world.close_client(member));
            return (deaths, longest_gap);
        }
        for hired in &mut workers {
            let (loans, known) = (world.worker(hired.1).loans.clone(), hired.2.len());
            if loans[known..].iter().any(|&loan| *world.hold(loan).subject() != chat()) {
                last_begun = now;
            }
            hired.2.resize(loans.len(), now);
            for (loan, began) in loans.into_iter().zip(hired.2.clone()) {
                let is_poison = *world.hold(loan).subject() == chat();
                if is_poison && now == began + fuse {
                    world.kill_client(hired.0);
                    (deaths, *hired) = (deaths + 1, hire(world));
                    break;
                } else if !is_poison && now == began + job {
                    commit_all(world, loan);
                }
            }
        }
        longest_gap = longest_gap.max(now - last_begun);
    }
    panic!("the poison message has killed {deaths} more workers, and is not parked");
}

#[test]
fn one_worker_of_a_busy_pool_drains_for_a_last_attempt_and_the_others_go_on() {
    play_so_often(3, modelled, |world, client| {
        let (deaths, gap) = park_in_a_busy_pool(world, client, 2, seconds(20), seconds(1));
        assert!(deaths == 1 && gap <= seconds(3), "{deaths} deaths, and no job began for {gap:?}");
    });
}

#[test]
fn the_only_worker_of_a_busy_pool_drains_for_a_last_attempt() {
    play_so_often(2, modelled, |world, client| {
        let (deaths, gap) = park_in_a_busy_pool(world, client, 1, seconds(15), seconds(1));
        assert!(deaths == 1 && gap <= seconds(20), "{deaths} deaths, and no job began for {gap:?}");
    });
}

#[test]
fn a_message_that_slowly_kills_the_only_worker_of_a_busy_pool_is_left_alone_for_ever_longer() {
    play_so_often(2, modelled, |world, client| {
        assert_eq!(park_in_a_busy_pool(world, client, 1, seconds(2), seconds(14)).0, 3);
    });
}

/// Hires a worker as the turns layer does, and waits for its loan.
fn busy_server(world: &mut World) -> (ClientId, HoldId) {
    let client = world.add_client();
    let terms = Terms { deadline: seconds(4), keeps_alive: true, ..Terms::new("default", GROUP) };
    let worker = world.join_pool(client, terms);
    let loan = await_loans(world, worker, 1, seconds(10));
    (client, loan)
}

#[test]
fn a_message_that_freezes_workers_is_parked() {
    play(3, |world, client| {
        limit_attempts(world, client, 3);
        world.sent(client);
        let mut frozen = Vec::new();
        for attempts in 1..=4 {
            frozen.push(busy_server(world));
            world.freeze(frozen[attempts - 1].0);
            world.run_for(millis(4_200));
            let paused = paused(world, client, &chat());
            assert_eq!((paused.attempts as usize, paused.parked), (attempts, attempts == 4));
        }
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

#[test]
fn a_cut_during_a_last_attempt_parks_nothing() {
    play(1, |world, client| {
        limit_attempts(world, client, 2);
        world.sent(client);
        lose_a_worker(world, 1);
        lose_a_worker(world, 1);
        let (server, loan) = busy_server(world);
        world.cut_client(server, A);
        world.call_hold(loan, HoldOperation::Extend(seconds(4)));
        world.run_for(seconds(5));
        world.heal();
        world.run_for(seconds(2));
        assert!(!paused(world, client, &chat()).parked, "a cut parked a turn");
    });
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

/// Sends a message that loses two workers, so that its next loan is its last attempt.
fn reach_last_attempt(world: &mut World, client: ClientId) {
    limit_attempts(world, client, 2);
    world.sent(client);
    lose_a_worker(world, 1);
    lose_a_worker(world, 1);
}

/// Whether the last attempt has been counted, and the channel is held back without being parked.
fn awaits_parking(world: &mut World, client: ClientId) -> bool {
    matches!(paused(world, client, &chat()), Paused { attempts: 3, parked: false, retry_at: 1.., .. })
}

/// Takes a client's machine off the network, with no connection closed.
fn vanish(world: &mut World, client: ClientId) {
    world.node_ids().into_iter().for_each(|node| world.cut_client(client, node));
}

#[test]
fn a_cut_during_a_last_attempt_leaves_nothing_parked() {
    // The first cut leaves the connection as it is, and the last outlasts the calls' deadlines.
    for cut in [millis(4_300), seconds(10), seconds(70)] {
        play_on(modelled, |world, client| {
            reach_last_attempt(world, client);
            let (server, loan) = busy_server(world);
            world.cut_client(server, A);
            keep_alive(world, loan, cut);
            assert!(awaits_parking(world, client));
            world.heal();
            world.run_until("the back-off ends", seconds(4), |world| !awaits_parking(world, client));
            assert_eq!(paused(world, client, &chat()), Paused { attempts: 2, ..Paused::default() });
        });
    }
}

#[test]
fn a_channel_that_was_seen_parked_stays_so_until_an_operator_acts() {
    play(1, |world, client| {
        reach_last_attempt(world, client);
        let (server, loan) = busy_server(world);
        world.cut_client(server, A);
        keep_alive(world, loan, seconds(5));
        let was_parked = paused(world, client, &chat()).parked;
        world.heal();
        world.run_for(seconds(2));
        assert!(!was_parked || paused(world, client, &chat()).parked, "a parking ended without an operator");
    });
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
fn a_frozen_relay_costs_a_last_attempt_nothing() {
    play(3, |world, client| {
        reach_last_attempt(world, client);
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
        assert_eq!((attempts, parked), (2, false));
    });
}

#[test]
fn a_holder_gets_the_message_when_the_worker_of_its_last_attempt_is_back_from_a_cut() {
    play(3, |world, client| {
        reach_last_attempt(world, client);
        let (server, loan) = busy_server(world);
        vanish(world, server);
        keep_alive(world, loan, seconds(10));
        assert!(awaits_parking(world, client));
        let hold = world.attached(client);
        world.run_for(seconds(1));
        assert_eq!(world.hold(hold).taken, []);
        world.heal();
        world.run_until("the holder has it", seconds(2), |world| !world.hold(hold).taken.is_empty());
    });
}

/// Has the connections of a last attempt's worker closed, and the worker come back 10 s later.
fn reconnect_slowly_in_a_last_attempt(world: &mut World, client: ClientId) -> [bool; 2] {
    reach_last_attempt(world, client);
    let (slow, worker) = hire(world);
    await_loans(world, worker, 1, seconds(10));
    world.freeze(slow);
    world.kill_connections(slow);
    world.run_for(seconds(10));
    let was_parked = paused(world, client, &chat()).parked;
    world.thaw(slow);
    world.run_for(seconds(2));
    [was_parked, paused(world, client, &chat()).parked]
}

#[test]
fn a_slow_worker_s_return_ends_no_parking() {
    play_on(modelled, |world, client| {
        assert_eq!(reconnect_slowly_in_a_last_attempt(world, client), [true; 2])
    });
}

/// A worker that is silent beyond its grace period counts as dead.
#[test]
fn a_channel_that_a_slow_reconnect_has_parked_keeps_its_message_until_it_is_resumed() {
    play(1, |world, client| {
        reconnect_slowly_in_a_last_attempt(world, client);
        assert!(paused(world, client, &chat()).attempts <= 3, "a silence was charged twice");
        resume(world, client, &chat());
        let (message, hold) = (world.last(client).unwrap(), world.attached(client));
        world.committed(hold, message);
    });
}

#[test]
fn a_holder_s_commit_ends_the_back_off_before_parking() {
    play_on(modelled, |world, client| {
        reach_last_attempt(world, client);
        let (first, second) = (world.last(client).unwrap(), world.sent(client));
        let (server, loan) = busy_server(world);
        vanish(world, server);
        keep_alive(world, loan, seconds(5));
        world.kill_client(server);
        assert!(awaits_parking(world, client));
        let hold = world.attached(client);
        let commit = world.call_hold(hold, HoldOperation::Commit(first));
        world.outcome(commit).unwrap();
        world.await_message(hold, second);
    });
}

#[test]
fn an_earlier_cut_keeps_later_deaths_from_parking() {
    play_on(modelled, |world, client| {
        limit_attempts(world, client, 2);
        world.sent(client);
        let (server, loan) = busy_server(world);
        vanish(world, server);
        keep_alive(world, loan, seconds(5));
        (0..2).for_each(|_| lose_a_worker(world, 1));
        world.run_for(seconds(1));
        assert!(awaits_parking(world, client));
        world.heal();
        world.run_for(seconds(4));
        // The server has the last attempt now, and no doubt is left.
        assert_eq!(paused(world, client, &chat()), Paused { attempts: 2, ..Paused::default() });
        world.kill_client(server);
        world.run_for(seconds(1));
        assert!(paused(world, client, &chat()).parked);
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
fn a_short_cut_parks_nothing_although_the_lost_extend_is_sent_again_only_much_later() {
    for (start, end) in [(900, 2_400), (900, 3_300), (1_400, 3_300)] {
        play_so_often(1, modelled, |world, client| {
            limit_attempts(world, client, 2);
            world.sent(client);
            for _ in 0..2 {
                let (server, _) = busy_server(world);
                world.freeze(server);
                world.run_for(millis(4_200));
            }
            let (server, _) = busy_server(world);
            world.run_for(millis(start));
            vanish(world, server);
            world.run_for(millis(end - start));
            world.unstall(server);
            world.freeze(server);
            world.run_for(millis(4_200 - end));
            assert!(awaits_parking(world, client), "{start} to {end} ms");
        });
    }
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
fn a_message_that_takes_machines_down_is_parked() {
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
        let (_, spare) = hire(world);
        world.run_for(seconds(595));
        assert!(awaits_parking(world, client));
        world.run_for(seconds(10));
        assert!(paused(world, client, &chat()).parked);
        world.heal();
        world.run_for(seconds(10));
        assert!(paused(world, client, &chat()).parked && world.worker(spare).loans.is_empty());
    });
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
fn workers_that_wake_from_a_freeze_and_open_the_shard_again_end_no_parking() {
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
            world.run_for(freeze);
            frozen.into_iter().for_each(|server| world.thaw(server));
            world.run_for(seconds(2));
            world.kill(A);
            world.run_for(seconds(5));
            let Paused { attempts, parked, .. } = paused(world, client, &chat());
            assert_eq!((attempts, parked), (3, true));
        });
    }
}

#[test]
fn a_death_that_a_resume_has_cleared_is_not_taken_back_from_later_ones() {
    play_on(modelled, |world, client| {
        limit_attempts(world, client, 2);
        let (slow, _) = busy_worker(world, client);
        world.freeze(slow);
        world.kill_connections(slow);
        world.run_for(seconds(1));
        let resume = world.call(client, &chat(), None, Operation::Resume);
        world.outcome(resume).unwrap();
        (0..3).for_each(|_| lose_a_worker(world, 1));
        world.run_for(seconds(1));
        world.thaw(slow);
        world.run_for(seconds(2));
        let Paused { attempts, parked, .. } = paused(world, client, &chat());
        assert_eq!((attempts, parked), (3, true));
    });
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
fn a_death_that_a_resume_has_cleared_is_not_taken_back_from_a_later_one_that_parked_nothing() {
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
fn a_bystander_that_shares_three_deaths_with_a_poison_message_still_gets_a_last_attempt() {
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
fn a_message_that_kills_its_workers_after_their_deadlines_is_parked() {
    play_so_often(3, modelled, |world, client| {
        limit_attempts(world, client, 3);
        world.sent(client);
        let hire = |world: &mut World| {
            let member = world.add_client();
            let terms = Terms { deadline: seconds(3), room: 1, ..Terms::new("default", GROUP) };
            (member, world.join_pool(member, terms), 0)
        };
        let (mut workers, mut deaths) = ([(); 3].map(|()| hire(world)), 0);
        for _ in 0..600 {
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
        assert_eq!((deaths, paused(world, client, &chat()).parked), (4, true));
    });
}

#[test]
fn a_last_attempt_that_has_overrun_is_not_parked_for_a_later_loan_s_death() {
    play_so_often(2, modelled, |world, client| {
        limit_attempts(world, client, 2);
        world.sent(client);
        lose_a_worker(world, 1);
        lose_a_worker(world, 1);
        let member = world.add_client();
        let terms = Terms { deadline: seconds(1), room: 1, ..Terms::new("default", GROUP) };
        let worker = world.join_pool(member, terms);
        let loan = await_loans(world, worker, 1, seconds(10));
        world.stall(loan);
        world.run_for(seconds(2));
        let other = world.join_pool(member, Terms { prefix: "bad".into(), ..Terms::new("default", GROUP) });
        send_to(world, client, &Subject::new("default", "bad"));
        await_loans(world, other, 1, seconds(10));
        world.kill_client(member);
        world.run_for(seconds(1));
        assert!(!paused(world, client, &chat()).parked);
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
