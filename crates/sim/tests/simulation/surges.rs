//! Many suspensions that end at one instant.

use std::time::Duration;

use runnel_client::protocol::{Operation, Suspension};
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
