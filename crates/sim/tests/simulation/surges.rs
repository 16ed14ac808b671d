//! Many suspensions that end at one instant.

use std::time::Duration;

use runnel_client::protocol::{HoldOperation, Operation, Suspension};
use runnel_model::config::Config;
use runnel_sim::{HoldId, Setup, Subject, World};

use crate::cast::*;

const CROWD: usize = 64;

#[test]
fn a_crowd_resumes_at_the_cluster_s_pace_and_a_live_message_overtakes_it() {
    let config = Config { resume_interval: Duration::from_millis(50), ..Config::default() };
    play_on(
        |seed| Setup { config: config.clone(), ..Setup::plain(3, seed) },
        |world, client| {
            let (live, resumes_at) = (world.attached(client), world.now() + seconds(10));
            let mut crowd: Vec<HoldId> = Vec::new();
            for number in 0..CROWD {
                let subject = Subject::new("default", &format!("crowd-{number}"));
                let pause = Suspension::For(resumes_at - world.now());
                world.call(client, &subject, None, |channel| Operation::Suspend(channel, pause));
                world.send(client, &subject, 100);
                let (attach, hold) = world.attach(client, &subject, GROUP);
                world.outcome(attach).unwrap();
                crowd.push(hold);
            }
            let resumed =
                |world: &World| crowd.iter().filter(|&&hold| !world.hold(hold).taken.is_empty()).count();

            world.run_for(resumes_at + Duration::from_millis(500) - world.now());
            let position = world.sent(client);
            world.await_message(live, position);
            assert!((1..CROWD / 2).contains(&resumed(world)), "{}", resumed(world));
            world.run_until("all have resumed", seconds(8), |world| resumed(world) == CROWD);
        },
    );
}

#[test]
fn a_crowd_resumes_faster_only_if_it_commits_promptly() {
    let config = Config { resume_interval: Duration::from_millis(50), ..Config::default() };
    for (delay, is_faster) in [(Duration::ZERO, true), (Duration::from_millis(100), false)] {
        play_so_often(
            3,
            |seed| Setup { config: config.clone(), ..Setup::plain(3, seed) },
            |world, client| {
                let resumes_at = world.now() + seconds(30);
                let mut waiting = Vec::from_iter((0..3 * CROWD).map(|number| {
                    let subject = Subject::new("default", &format!("crowd-{number}"));
                    let pause = Suspension::For(resumes_at - world.now());
                    world.call(client, &subject, None, |channel| Operation::Suspend(channel, pause));
                    world.send(client, &subject, 100);
                    let (attach, hold) = world.attach(client, &subject, GROUP);
                    world.outcome(attach).unwrap();
                    hold
                }));
                world.run_for(resumes_at - world.now());
                while !waiting.is_empty() {
                    let has_resumed = |world: &World, hold| !world.hold(hold).taken.is_empty();
                    world.run_until("one has resumed", seconds(8), |world| {
                        waiting.iter().any(|&hold| has_resumed(world, hold))
                    });
                    let resumed = Vec::from_iter(waiting.extract_if(.., |hold| has_resumed(world, *hold)));
                    world.run_for(delay);
                    for hold in resumed {
                        let position = world.hold(hold).taken[0];
                        world.call_hold(hold, HoldOperation::Commit(position));
                    }
                }
                // At the plain pace it takes 9.6 s, less the first batch of each node.
                let took = world.now() - resumes_at;
                assert!(if is_faster { took < seconds(3) } else { took > seconds(6) }, "{took:?}");
            },
        );
    }
}
