//! The messages of the last seconds are served from memory, by whichever replica leads.

use runnel_client::protocol::Operation;
use runnel_client::{Reply, Start};
use runnel_model::config::Config;
use runnel_sim::{ClientId, Setup, World};

use crate::cast::*;

/// Several runs and a tail.
const MESSAGES: usize = 43;

fn with_memory(seed: u64) -> Setup {
    let config = Config { checkpoint_age: seconds(1), ..Config::default() };
    Setup { config, ..Setup::plain(3, seed) }
}

fn read_all(world: &mut World, client: ClientId) -> usize {
    let read = world.call(client, &chat(), None, |chat| Operation::Read(chat, Start::Oldest, 0));
    let Ok(Reply::Page(page)) = world.outcome(read) else { panic!("the read has failed") };
    page.messages.len()
}

#[test]
fn a_takeover_and_a_failover_need_no_disk_although_a_checkpoint_has_come_between() {
    play_on(with_memory, |world, client| {
        let first_hold = world.attached(client);
        let last = (0..MESSAGES).map(|_| world.sent(client)).max().unwrap();
        world.await_message(first_hold, last);
        let checkpoints = world.counter(B, "checkpoints");
        world.run_for(seconds(2));
        assert!(world.counter(B, "checkpoints") > checkpoints);

        let successor = world.add_client();
        let hold = world.attached(successor);
        world.await_message(hold, last);
        assert_eq!(world.counter(A, "kept_deliveries"), MESSAGES as u64);

        world.kill(A);
        let hold = world.attached(client);
        world.await_message(hold, last);
        assert_eq!(read_all(world, client), MESSAGES);
        let total = |world: &World, name| world.counter(B, name) + world.counter(C, name);
        assert_eq!(total(world, "kept_deliveries"), total(world, "backlog_deliveries"));
        assert!(total(world, "kept_deliveries") >= MESSAGES as u64);

        world.run_for(seconds(10));
        assert_eq!(total(world, "recent_bytes"), 0);
        assert_eq!(read_all(world, client), MESSAGES);
    });
}
