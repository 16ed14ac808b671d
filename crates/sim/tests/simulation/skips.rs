//! An operator skips or deletes a message while its holder is still working on it.

use runnel_client::protocol::{HoldOperation, LeaseOperation, Operation};
use runnel_client::{Code, Position, Reply, Token, TopicChange};
use runnel_sim::{ClientId, HoldId, Setup, Subject, World};

use crate::cast::{GROUP, Script, play_so_often, seconds};

/// Its topic is left to the model, since a history has no `skip`.
fn feed() -> Subject {
    Subject::new("feeds", "feed")
}

/// The script gets a hold whose application has taken three messages, and is busy with the first.
fn play(script: impl Fn(&mut World, ClientId, HoldId, [Position; 3])) {
    let setup = |seed| Setup { has_model: true, ..Setup::plain(3, seed) };
    play_so_often(5, setup, |world, client| {
        let feeds = TopicChange { name: "feeds".into(), ..TopicChange::default() };
        assert_eq!(world.ask(client, Operation::CreateTopic(feeds)), Ok(()));
        let (attach, hold) = world.attach(client, &feed(), GROUP);
        world.outcome(attach).unwrap();
        let messages = [(); 3].map(|()| sent(world, client));
        world.await_message(hold, messages[2]);
        world.stall(hold);
        script(world, client, hold, messages);
    });
}

fn sent(world: &mut World, client: ClientId) -> Position {
    let send = world.send(client, &feed(), 10);
    let Ok(Reply::Sent(position)) = world.outcome(send) else { panic!("a send has failed") };
    position
}

fn skip(world: &mut World, client: ClientId, message: Position) {
    let skip = world.call(client, &feed(), Some(&GROUP.into()), |feed| Operation::Skip(feed, message, None));
    world.outcome(skip).unwrap();
}

fn fail(world: &mut World, hold: HoldId) -> Result<(), Code> {
    let fail = world.call_hold(hold, HoldOperation::Fail);
    world.outcome(fail).map(drop).map_err(|failure| failure.code())
}

fn assert_only_a_new_fail_counts(world: &mut World, client: ClientId, hold: HoldId, refusal: Code) {
    // By now the library has begun the next round, of which the application knows nothing.
    world.run_for(seconds(1));
    assert_eq!(fail(world, hold), Err(refusal));
    assert_eq!(world.inspect(client, &feed()).unwrap().groups[0].paused.unwrap().attempts, 0);
    world.go_on(hold);
    world.run_for(seconds(1));
    assert_eq!(fail(world, hold), Ok(()));
}

#[test]
fn a_late_fail_does_not_count_against_the_message_after_a_skipped_one() {
    play(|world, client, hold, [first, ..]| {
        skip(world, client, first);
        assert_only_a_new_fail_counts(world, client, hold, Code::WrongPosition);
    });
}

#[test]
fn a_late_fail_does_not_count_against_the_life_after_a_deleted_one() {
    play(|world, client, hold, _| {
        let delete = world.call(client, &feed(), None, |channel| Operation::Delete { channel, force: true });
        world.outcome(delete).unwrap();
        sent(world, client);
        assert_only_a_new_fail_counts(world, client, hold, Code::NothingUnread);
    });
}

#[test]
fn a_hold_passes_over_only_what_was_skipped_or_what_it_has_committed_from_an_earlier_round() {
    play(|world, client, hold, [first, second, third]| {
        let fourth = sent(world, client);
        skip(world, client, first);
        world.run_for(seconds(1));
        let commit = world.call_hold(hold, HoldOperation::Commit(second));
        world.outcome(commit).unwrap();
        world.go_on(hold);
        world.await_message(hold, fourth);
        assert_eq!(world.hold(hold).taken, [first, second, third, third, fourth]);
    });
}

fn lease(world: &mut World, client: ClientId) -> Token {
    let lease = world.call(client, &feed(), Some(&GROUP.into()), |feed| Operation::Lease(feed, seconds(60)));
    let Ok(Reply::Leased(held)) = world.outcome(lease) else { panic!("a lease is refused") };
    Token(held.token)
}

/// Returns how many attempts the group's next message has had.
fn fail_lease(world: &mut World, client: ClientId, token: Token, round: Option<u64>) -> Result<u32, Code> {
    let operation = |feed| Operation::FailLease(feed, token, String::new(), round);
    let fail = world.call(client, &feed(), Some(&GROUP.into()), operation);
    match world.outcome(fail) {
        Ok(Reply::Paused(paused)) => Ok(paused.attempts),
        Ok(other) => panic!("a fail was answered with {other:?}"),
        Err(failure) => {
            assert!(
                failure.code() != Code::BadRequest || failure.to_string().contains("`round`"),
                "{failure}"
            );
            Err(failure.code())
        }
    }
}

fn commit_lease(world: &mut World, client: ClientId, token: Token, position: Position) {
    let operation =
        |feed| Operation::Leased(feed, token, LeaseOperation::Hold(HoldOperation::Commit(position)));
    let commit = world.call(client, &feed(), Some(&GROUP.into()), operation);
    world.outcome(commit).unwrap();
}

fn delete(world: &mut World, client: ClientId) {
    let delete = world.call(client, &feed(), None, |channel| Operation::Delete { channel, force: true });
    world.outcome(delete).unwrap();
}

#[test]
fn a_fail_without_a_round_is_refused_after_a_skip_until_the_lease_has_moved_on() {
    play(|world, client, _, [first, second, _]| {
        let token = lease(world, client);
        skip(world, client, first);
        skip(world, client, second);
        assert_eq!(fail_lease(world, client, token, None), Err(Code::BadRequest));
        commit_lease(world, client, token, first);
        assert_eq!(fail_lease(world, client, token, None), Err(Code::BadRequest));
        commit_lease(world, client, token, second);
        assert_eq!(fail_lease(world, client, token, None), Ok(1));
    });
}

#[test]
fn a_fail_without_a_round_is_refused_after_a_delete_only_if_that_took_an_unread_message() {
    play(|world, client, _, _| {
        let token = lease(world, client);
        delete(world, client);
        assert_eq!(fail_lease(world, client, token, None), Err(Code::NothingUnread));
        let next = sent(world, client);
        assert_eq!(fail_lease(world, client, token, None), Err(Code::BadRequest));
        assert_eq!(fail_lease(world, client, token, Some(1)), Ok(1));
        assert_eq!(fail_lease(world, client, token, None), Ok(2));

        commit_lease(world, client, token, next);
        delete(world, client);
        sent(world, client);
        assert_eq!(fail_lease(world, client, token, None), Ok(1));
    });
}

#[test]
fn a_fail_without_a_round_counts_after_a_parked_message_has_been_skipped_or_deleted() {
    play(|world, client, _, [first, ..]| {
        let feeds = TopicChange { name: "feeds".into(), max_attempts: Some(1), ..TopicChange::default() };
        assert_eq!(world.ask(client, Operation::SetTopic(feeds)), Ok(()));
        let token = lease(world, client);
        assert_eq!(fail_lease(world, client, token, None), Ok(1));
        skip(world, client, first);
        assert_eq!(fail_lease(world, client, token, None), Ok(1));
        delete(world, client);
        sent(world, client);
        assert_eq!(fail_lease(world, client, token, None), Ok(1));
    });
}

#[test]
fn a_skip_does_not_drop_the_untried_message_after_a_parked_one_that_was_committed() {
    play(|world, client, hold, [poison, next, _]| {
        let limit = TopicChange { name: "feeds".into(), max_attempts: Some(1), ..TopicChange::default() };
        assert_eq!(world.ask(client, Operation::SetTopic(limit)), Ok(()));
        assert_eq!(fail(world, hold), Ok(()));
        world.committed(hold, poison);
        let refused =
            world.call(client, &feed(), Some(&GROUP.into()), |feed| Operation::Skip(feed, next, None));
        assert_eq!(world.outcome(refused).err().map(|it| it.code()), Some(Code::SuspendedByOperator));
        assert!(world.inspect(client, &feed()).unwrap().groups[0].paused.unwrap().parked);

        let resume = world.call(client, &feed(), None, Operation::Resume);
        world.outcome(resume).unwrap();
        skip(world, client, next);
    });
}

#[test]
fn a_second_fail_does_not_count_against_the_message_after_a_parked_one_that_was_committed() {
    play(|world, client, hold, [poison, next, _]| {
        let limit = TopicChange { name: "feeds".into(), max_attempts: Some(1), ..TopicChange::default() };
        assert_eq!(world.ask(client, Operation::SetTopic(limit)), Ok(()));
        assert_eq!(fail(world, hold), Ok(()));
        world.committed(hold, poison);
        let again = fail(world, hold);
        let skip = world.call(client, &feed(), Some(&GROUP.into()), |feed| Operation::Skip(feed, next, None));
        assert!(world.outcome(skip).is_err(), "a message that has never failed was skipped");
        assert_eq!(again, Err(Code::WrongPosition));

        let resume = world.call_hold(hold, HoldOperation::Resume);
        world.outcome(resume).unwrap();
        world.go_on(hold);
        world.run_for(seconds(1));
        assert_eq!(fail(world, hold), Ok(()));
    });
}
