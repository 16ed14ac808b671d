//! Promise 11 when a leader's disk stops reading, and only a query waits for it.

use runnel_client::protocol::Operation;
use runnel_sim::{Subject, World};

use crate::cast::*;

/// Queries are answered in order, and a new client's `Open` is one.
fn assert_a_newcomer_is_served(hang: fn(&mut World)) {
    play(3, |world, client| {
        let (hold, message) = (world.attached(client), world.sent(client));
        world.committed(hold, message);
        world.run_for(seconds(2));
        hang(world);
        world.call(client, &Subject::new("default", "not in memory"), None, Operation::Inspect);
        world.run_for(seconds(1));
        let newcomer = world.add_client();
        let send = world.send(newcomer, &chat(), 100);
        world.run_until("the new client is served", seconds(10), |world| world.has_ended(send));
        world.outcome(send).unwrap();
    });
}

#[test]
fn an_inspect_whose_record_hangs_does_not_keep_new_clients_out() {
    assert_a_newcomer_is_served(|world| world.hang_reads(A));
}

#[test]
fn an_inspect_whose_record_comes_does_not_keep_new_clients_out() {
    assert_a_newcomer_is_served(|_| {});
}
