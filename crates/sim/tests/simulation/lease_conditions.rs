//! A lease that was decided on from an inspect, which may be out of date by the time that the lease is applied.

use runnel_client::protocol::{HoldOperation, LeaseOperation, Operation};
use runnel_client::wire::LeaseCondition;
use runnel_client::{Code, Position, Reply, Token};
use runnel_sim::{ClientId, Setup, Subject, World};

use crate::cast::{GROUP, Script, play_so_often, seconds};

fn feed() -> Subject {
    Subject::new("feeds", "feed")
}

fn lease(world: &mut World, client: ClientId, condition: LeaseCondition) -> Result<Token, Code> {
    let operation = |feed| Operation::LeaseIf(feed, seconds(60), condition);
    let lease = world.call(client, &feed(), Some(&GROUP.into()), operation);
    match world.outcome(lease) {
        Ok(Reply::Leased(held)) => Ok(Token(held.token)),
        Ok(other) => panic!("a lease was answered with {other:?}"),
        Err(failure) => Err(failure.code()),
    }
}

#[test]
fn a_lease_whose_condition_fails_displaces_nobody() {
    let setup = |seed| Setup { has_model: true, ..Setup::plain(3, seed) };
    play_so_often(2, setup, |world, client| {
        let feeds = runnel_client::TopicChange { name: "feeds".into(), ..Default::default() };
        assert_eq!(world.ask(client, Operation::CreateTopic(feeds)), Ok(()));
        let (attach, hold) = world.attach(client, &feed(), GROUP);
        world.outcome(attach).unwrap();
        let send = world.send(client, &feed(), 10);
        let Ok(Reply::Sent(sent)) = world.outcome(send) else { panic!("a send has failed") };
        world.await_message(hold, sent);

        let always = LeaseCondition::default();
        let unless_attached = LeaseCondition { spares_attach: true, ..always };
        assert_eq!(lease(world, client, unless_attached), Err(Code::NotAvailable));
        let commit = world.call_hold(hold, HoldOperation::Commit(sent));
        world.outcome(commit).unwrap();
        let stale = LeaseCondition { committed: Some(Position::new(sent.life, 0)), ..always };
        assert_eq!(lease(world, client, stale), Err(Code::NotAvailable));

        let fresh = LeaseCondition { committed: Some(sent), spares_loan: true, spares_lease: true, ..always };
        let token = lease(world, client, fresh).unwrap();
        assert_eq!(lease(world, client, fresh), Err(Code::NotAvailable));
        let operation =
            |feed| Operation::Leased(feed, token, LeaseOperation::Hold(HoldOperation::Commit(sent)));
        let commit = world.call(client, &feed(), Some(&GROUP.into()), operation);
        world.outcome(commit).unwrap();
        assert!(lease(world, client, unless_attached).unwrap() > token);
    });
}
