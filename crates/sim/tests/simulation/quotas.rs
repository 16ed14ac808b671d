//! A subject's quotas hold for the whole cluster, and through faults. The calls name their subject as an HTTP server's do.

use std::time::Duration;

use runnel_client::protocol::{Channel, Operation};
use runnel_client::wire::{Append, Form, Payer, Quota};
use runnel_client::{Code, TopicChange};
use runnel_sim::{ClientId, Setup, Subject, Ticket, World};

use crate::cast::*;

const ALICE: u64 = 1;
const BOB: u64 = 2;
const REFUSED: Result<(), Code> = Err(Code::QuotaExceeded);

pub fn send_as(world: &mut World, client: ClientId, subject: u64, channel: &Subject, bytes: usize) -> Ticket {
    let payer =
        Payer { subject, quota: Some(Quota::default()), name: subject.to_string(), skips_rates: false };
    let message = world.new_message(bytes);
    world.call(client, channel, None, |it| {
        Operation::Send(it.on_behalf_of(&payer), message.body, message.headers)
    })
}

fn sent_as(
    world: &mut World,
    client: ClientId,
    subject: u64,
    channel: &Subject,
    bytes: usize,
) -> Result<(), Code> {
    let send = send_as(world, client, subject, channel, bytes);
    world.outcome(send).map(drop).map_err(|failure| failure.code())
}

fn set_quota(world: &mut World, client: ClientId, change: TopicChange) {
    world.ask(client, Operation::SetTopic(TopicChange { name: "default".into(), ..change })).unwrap();
}

fn six_shards(seed: u64) -> Setup {
    Setup { shards: 6, max_workers: 3, config: with_short_memory(seed).config, ..Setup::plain(5, seed) }
}

#[test]
fn a_subject_with_a_rate_cannot_fill_the_log_with_appends_that_store_no_message() {
    let stale = Append { order: vec![b'a'; 250].into(), ..Append::default() };
    let close = Append { form: Some(Form { closed: true, ..Form::default() }), ..stale.clone() };
    for append in [stale, close] {
        play_so_often(
            1,
            |seed| Setup::plain(3, seed),
            |world, client| {
                let topic = TopicChange { name: "feeds".into(), ..TopicChange::default() };
                world.ask(client, Operation::CreateTopic(topic)).unwrap();
                let quota = Some(Quota { messages_per_second: 20, ..Quota::default() });
                let payer = Payer { subject: ALICE, quota, name: "alice".into(), skips_rates: false };
                let channels =
                    Vec::from_iter((0..100).map(|number| Subject::new("feeds", &format!("{number:0250}"))));
                let append_to_each = |world: &mut World, payer: &Payer| {
                    let operation =
                        |it: Channel| Operation::Append(it.on_behalf_of(payer), Box::new(append.clone()));
                    let calls =
                        Vec::from_iter(channels.iter().map(|it| world.call(client, it, None, operation)));
                    let outcomes = Vec::from_iter(calls.into_iter().map(|call| world.outcome(call)));
                    outcomes.into_iter().find_map(Result::err).map(|failure| failure.code())
                };
                assert_eq!(append_to_each(world, &Payer { subject: BOB, ..Payer::default() }), None);
                let refusal = (0..200).find_map(|hundreds| Some((hundreds, append_to_each(world, &payer)?)));
                assert!(matches!(refusal, Some((50.., Code::QuotaExceeded))), "{refusal:?}");
            },
        );
    }
}

#[test]
fn stored_bytes_are_the_cluster_s_and_survive_failovers_moves_and_restarts() {
    play_so_often(3, six_shards, |world, client| {
        let channels = world.one_in_each_shard("everywhere");
        for channel in &channels {
            sent_as(world, client, ALICE, channel, 1_500).unwrap();
            sent_as(world, client, BOB, channel, 100).unwrap();
        }
        set_quota(world, client, TopicChange { quota_stored_bytes: Some(10_000), ..TopicChange::default() });
        let faults: [&dyn Fn(&mut World); 5] = [
            &|_| {},
            &|world| world.kill(A),
            &|world| world.start(A),
            &|world| world.removed(client, B),
            &|world| {
                let nodes = Vec::from_iter(world.node_ids().into_iter().filter(|&node| node != B));
                nodes.iter().for_each(|&node| world.cut_power(node));
                nodes.iter().for_each(|&node| world.start(node));
            },
        ];
        for (step, fault) in faults.into_iter().enumerate() {
            fault(world);
            world.run_for(seconds(20));
            for channel in &channels {
                assert_eq!(sent_as(world, client, ALICE, channel, 1_000), REFUSED, "after fault {step}");
            }
            assert_eq!(sent_as(world, client, BOB, &channels[step], 1_000), Ok(()), "after fault {step}");
        }

        let delete =
            world.call(client, &channels[0], None, |channel| Operation::Delete { channel, force: true });
        world.outcome(delete).unwrap();
        world.run_for(seconds(5));
        assert_eq!([(); 2].map(|()| sent_as(world, client, ALICE, &channels[3], 1_000)), [Ok(()), REFUSED]);
    });
}

/// A subject is at its quota when `fault` comes, and every count then takes 6 s. The subject must stay refused until it deletes.
fn recount_slowly(fault: impl Fn(&mut World)) {
    let setup = |seed| Setup { shards: 6, config: with_short_memory(seed).config, ..Setup::plain(3, seed) };
    play_so_often(1, setup, |world, client| {
        set_quota(world, client, TopicChange { quota_stored_bytes: Some(10_000), ..TopicChange::default() });
        let channels = world.one_in_each_shard("everywhere");
        channels.iter().for_each(|channel| sent_as(world, client, ALICE, channel, 1_500).unwrap());
        // Each topic takes a count one more read.
        for name in (0..60).map(|number| format!("t{number}")) {
            world
                .ask(client, Operation::CreateTopic(TopicChange { name, ..TopicChange::default() }))
                .unwrap();
        }
        world.run_for(seconds(5));
        world.node_ids().into_iter().for_each(|node| world.slow_sweeps(node, Duration::from_millis(100)));
        fault(world);
        for step in 0..120 {
            let down = Vec::from_iter(world.node_ids().into_iter().filter(|&it| world.status(it).is_none()));
            down.into_iter().filter(|_| step == 16).for_each(|node| world.start(node));
            world.run_for(Duration::from_millis(250));
            let outcome = sent_as(world, client, ALICE, &channels[step % channels.len()], 1_000);
            assert_eq!(outcome, REFUSED, "the quota is passed at step {step}");
        }
        let delete =
            world.call(client, &channels[0], None, |channel| Operation::Delete { channel, force: true });
        world.outcome(delete).unwrap();
        world.run_for(seconds(20));
        assert_eq!(sent_as(world, client, ALICE, &channels[1], 1_000), Ok(()));
    });
}

#[test]
fn stored_bytes_stay_counted_while_new_leaders_count_slowly() {
    for node in [A, B] {
        recount_slowly(|world| world.kill(node));
        recount_slowly(|world| world.stop(node));
    }
}

/// A known issue: the totals are only in the nodes' memory.
#[test]
#[should_panic(expected = "the quota is passed")]
fn stored_bytes_stay_counted_through_a_restart_of_all_nodes() {
    recount_slowly(|world| {
        [A, B, C].into_iter().for_each(|node| world.kill(node));
        [A, B, C].into_iter().for_each(|node| world.start(node));
    });
}

#[test]
fn a_rate_is_the_cluster_s_also_after_the_node_that_added_it_up_has_died() {
    play_so_often(2, six_shards, |world, client| {
        set_quota(
            world,
            client,
            TopicChange { quota_messages_per_second: Some(10), ..TopicChange::default() },
        );
        let channels = world.one_in_each_shard("everywhere");
        for _ in 0..2 {
            let mut sends = Vec::new();
            for channel in channels.iter().cycle().take(1_500) {
                sends.push(send_as(world, client, ALICE, channel, 20));
                world.run_for(Duration::from_millis(20));
            }
            assert_eq!(sent_as(world, client, BOB, &chat(), 20), Ok(()));
            let stored = sends.into_iter().filter(|&send| world.outcome(send).is_ok()).count();
            assert!((290..=375).contains(&stored), "{stored} were stored in 30 s");
            world.kill(A);
            world.run_for(seconds(5));
        }
    });
}

#[test]
fn a_refusal_for_a_quota_that_is_lost_in_a_failover_leaves_no_hole() {
    play(3, |world, client| {
        set_quota(
            world,
            client,
            TopicChange { quota_bytes_per_second: Some(1_000), ..TopicChange::default() },
        );
        let last = world.sent(client);
        world.stall_answers(client, A);
        let sends = [600, 600, 20, 20].map(|bytes| {
            let send = send_as(world, client, ALICE, &chat(), bytes);
            // This puts a later call of the session in the log, so the leader cannot tell that a send is missing.
            world.attach(client, &chat(), GROUP);
            send
        });
        world.run_for(Duration::from_millis(200));
        world.kill(A);
        world.unstall(client);

        let is_stored = sends.map(|send| world.outcome(send).is_ok());
        assert!(is_stored[0] && is_stored.is_sorted_by(|earlier, later| earlier >= later), "{is_stored:?}");
        let stored = is_stored.into_iter().filter(|&it| it).count() as u64;
        assert_eq!(world.last(client).unwrap().seq, last.seq + stored);
    });
}

#[test]
fn after_a_split_each_stored_byte_counts_once() {
    play_so_often(
        5,
        |seed| Setup::plain(3, seed),
        |world, client| {
            set_quota(
                world,
                client,
                TopicChange { quota_stored_bytes: Some(100_000), ..TopicChange::default() },
            );
            for number in 0..16 {
                sent_as(world, client, ALICE, &Subject::new("default", &format!("talk-{number}")), 5_000)
                    .unwrap();
            }
            world.ask(client, Operation::SplitShard(SHARD)).unwrap();
            world
                .run_until("the shard has split", seconds(10), |world| world.cluster().owners().count() == 2);
            world.run_for(seconds(3));
            assert_eq!([(); 2].map(|()| sent_as(world, client, ALICE, &chat(), 15_000)), [Ok(()), REFUSED]);
        },
    );
}
