//! Replicas of a shard must have the same records and give the same outcomes, however each came by its copy. The
//! simulator compares them at every transfer and checkpoint.

use runnel_client::TopicChange;
use runnel_client::protocol::Operation;

use crate::cast::*;

#[test]
fn a_transfer_copies_a_record_as_it_is_stored_although_time_has_changed_it() {
    play_on(with_short_memory, |world, client| {
        let change = TopicChange { name: "default".into(), history: Some(100), ..Default::default() };
        world.ask(client, Operation::SetTopic(change)).unwrap();
        world.sent(client);
        await_eviction(world, A);
        // Another channel's message takes the log's time past the first one's history.
        let send = world.send(client, &runnel_sim::Subject::new("default", "other"), 100);
        world.outcome(send).unwrap();
        world.run_for(seconds(1));

        assert!(world.wipe(C));
        world.heal();
        world.await_whole();
    });
}
