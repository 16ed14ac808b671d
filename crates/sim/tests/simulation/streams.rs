//! Appends, follows and leases at a change of leader. A leader is deposed and unaware for less than a
//! second, and few seeds bring the right calls to both leaders in that time.

use std::time::Duration;

use runnel_client::protocol::{HoldOperation, LeaseOperation, Operation, Suspension};
use runnel_client::{
    Append, Code, Follow, FollowStart, Followed, Form, Outcome, Position, Producer, ReplicaRole, Reply,
    Token, Verdict,
};
use runnel_sim::{ClientId, Setup, Subject, Terms, Ticket, World};

use crate::cast::{A, B, C, GROUP, SHARD, Script, play_on, seconds};

/// Its topic has a group, and is left to the model.
fn feed() -> Subject {
    Subject::new("feeds", "feed")
}

/// The script gets two clients that have been talking to A, and the position of the feed's one message.
fn play(script: impl Fn(&mut World, [ClientId; 2], Position)) {
    play_on(
        |seed| Setup { has_model: true, ..Setup::plain(3, seed) },
        |world, client| {
            let topic = runnel_client::TopicChange { name: "feeds".into(), ..Default::default() };
            let create = world.administer(client, Operation::CreateTopic(topic));
            world.outcome(create).unwrap();
            let other = world.add_client();
            let first = sent(world, other);
            world.inspect(client, &feed()).unwrap();
            script(world, [client, other], first);
        },
    );
}

fn sent(world: &mut World, client: ClientId) -> Position {
    let send = world.send(client, &feed(), 100);
    let Ok(Reply::Sent(position)) = world.outcome(send) else { panic!("a send has failed") };
    position
}

/// The others elect a leader at once, and `informed` turns to that. A and `loyal` hear nothing of it.
fn depose(world: &mut World, loyal: ClientId, informed: ClientId) {
    world.depose(A, loyal);
    world.stall_requests(informed, A);
}

/// What `loyal` is told in the end, of a call that reaches A while that still takes itself for the leader.
fn late(world: &mut World, loyal: ClientId, call: Ticket) -> Outcome<Reply> {
    let replicas = world.status(A).unwrap().replicas;
    assert!(replicas.iter().any(|it| it.shard == SHARD.0 && it.role() == ReplicaRole::Leader));
    world.run_for(seconds(2));
    world.unstall(loyal);
    world.outcome(call)
}

fn after(position: Position, wait: u32, goes_on: bool) -> Follow {
    Follow { start: Some(FollowStart::After(position)), wait, goes_on, ..Follow::default() }
}

fn follow(world: &mut World, client: ClientId, follow: Follow) -> Ticket {
    world.call(client, &feed(), None, |feed| Operation::Follow(feed, follow))
}

fn followed(outcome: Outcome<Reply>) -> Followed {
    let Ok(Reply::Followed(followed)) = outcome else { panic!("a follow ended as {outcome:?}") };
    *followed
}

fn leased(world: &mut World, client: ClientId) -> Token {
    let lease = world.call(client, &feed(), Some(&GROUP.into()), |feed| Operation::Lease(feed, seconds(20)));
    let Ok(Reply::Leased(held)) = world.outcome(lease) else { panic!("a lease is refused") };
    Token(held.token)
}

fn follow_for(world: &mut World, client: ClientId, token: Token, follow: Follow) -> Ticket {
    let operation = |feed| Operation::Leased(feed, token, LeaseOperation::Follow(follow));
    world.call(client, &feed(), Some(&GROUP.into()), operation)
}

#[test]
fn a_deposed_leader_does_not_say_that_a_channel_ends_where_it_did() {
    for (start, goes_on) in [(0, false), (1, false), (1, true)] {
        play(|world, [reader, writer], first| {
            depose(world, reader, writer);
            let second = sent(world, writer);
            let read = follow(world, reader, after(Position::new(first.life, start), 0, goes_on));
            assert_eq!(followed(late(world, reader, read)).end, Some(second));
        });
    }
}

#[test]
fn a_deposed_leader_gives_a_displaced_lease_nothing() {
    play(|world, [holder, successor], first| {
        let token = leased(world, holder);
        depose(world, holder, successor);
        leased(world, successor);
        let read = follow_for(world, holder, token, after(Position::new(first.life, 0), 0, true));
        assert_eq!(late(world, holder, read).unwrap_err().code(), Code::Displaced);
    });
}

/// A parked follow has been behind the log already, so the leader's lease is checked only as the message leaves.
#[test]
fn a_deposed_leader_gives_a_parked_lease_no_message_whose_commit_it_hears_of_late() {
    const MOMENT: Duration = Duration::from_millis(20);
    play(|world, [holder, successor], first| {
        let token = leased(world, holder);
        let read = follow_for(world, holder, token, after(first, 10_000, false));
        world.run_for(5 * MOMENT);

        // The followers confirm the message only once A is paused, so their answers wait in A's inbox.
        [B, C].into_iter().for_each(|node| world.hang_disk(node));
        world.send(holder, &feed(), 100);
        world.run_for(MOMENT);
        world.pause(A);
        [B, C].into_iter().for_each(|node| world.release_disk(node));
        world.run_for(MOMENT);

        depose(world, holder, successor);
        leased(world, successor);
        world.unpause(A);
        assert_eq!(late(world, holder, read).unwrap_err().code(), Code::Displaced);
        assert!(world.counter(A, "unleased_deliveries") > 0, "the script never brought A to deliver");
    });
}

#[test]
fn a_deposed_leader_gives_a_suspended_lease_nothing() {
    play(|world, [holder, operator], first| {
        let token = leased(world, holder);
        depose(world, holder, operator);
        let suspend =
            world.call(operator, &feed(), None, |it| Operation::Suspend(it, Suspension::For(seconds(9))));
        world.outcome(suspend).unwrap();
        let read = follow_for(world, holder, token, after(Position::new(first.life, 0), 0, true));
        assert_eq!(followed(late(world, holder, read)).messages, []);
    });
}

#[test]
fn a_follow_that_was_parked_on_a_lost_leader_gets_the_next_message_from_its_successor() {
    play(|world, [reader, writer], first| {
        let read = follow(world, reader, after(first, 30_000, true));
        world.run_for(Duration::from_millis(100));
        world.cut_power(A);
        let second = sent(world, writer);
        world.run_until("the follow is answered", seconds(5), |world| world.has_ended(read));
        assert_eq!(followed(world.outcome(read)).messages[0].position, Some(second));
    });
}

#[test]
fn a_producer_repeats_through_another_client_and_leader_what_a_lost_one_had_taken() {
    play(|world, [one, other], first| {
        let producer = Some(Producer { id: "writer".into(), epoch: 0, seq: 0 });
        let append = Append {
            messages: vec![world.new_message(10), world.new_message(10)],
            producer,
            ..Append::default()
        };
        let end = Some(Position::new(first.life, 3));
        world.stall_answers(one, A);
        world.call(one, &feed(), None, |feed| Operation::Append(feed, Box::new(append.clone())));
        world.run_until("it has taken effect", seconds(1), |world| {
            world.inspect(other, &feed()).unwrap().last == end
        });
        world.kill_client(one);
        world.cut_power(A);
        let again = world.call(other, &feed(), None, |feed| Operation::Append(feed, Box::new(append)));
        let Ok(Reply::Appended(appended)) = world.outcome(again) else { panic!("the repeat has failed") };
        assert_eq!((appended.verdict(), appended.end), (Verdict::Repeated, end));
        assert_ne!(world.leader(SHARD), Some(A));
    });
}

#[test]
fn a_deletion_ends_a_follow_that_waits() {
    play(|world, [reader, operator], first| {
        let read = follow(world, reader, after(first, 30_000, true));
        world.run_for(Duration::from_millis(100));
        let delete =
            world.call(operator, &feed(), None, |feed| Operation::Delete { channel: feed, force: true });
        world.outcome(delete).unwrap();
        world.run_until("the follow is answered", seconds(1), |world| world.has_ended(read));
        assert_eq!(world.outcome(read).unwrap_err().code(), Code::NoSuchChannel);
    });
}

#[test]
fn a_lease_is_given_again_what_it_had_not_committed_when_it_was_suspended() {
    play(|world, [holder, operator], first| {
        let token = leased(world, holder);
        let suspend =
            world.call(operator, &feed(), None, |it| Operation::Suspend(it, Suspension::For(seconds(1))));
        world.outcome(suspend).unwrap();

        // The follow names the round from before the suspension, so its position no longer counts.
        let read = follow_for(world, holder, token, after(first, 5_000, true));
        let messages = followed(world.outcome(read)).messages;
        assert_eq!(messages.first().and_then(|message| message.position), Some(first));
    });
}

#[test]
fn a_channel_whose_lease_lapses_is_lent_although_nobody_makes_a_call() {
    play(|world, [holder, member], _| {
        leased(world, holder);
        let worker = world.join_pool(member, Terms::new("feeds", GROUP));
        world.run_for(seconds(20));
        assert_eq!(world.worker(worker).loans, []);
        world.run_until("it is lent", seconds(10), |world| !world.worker(worker).loans.is_empty());
        world.leave_pool(worker);
    });
}

fn unborn() -> Subject {
    Subject::new("feeds", "unborn")
}

fn await_creation(world: &mut World, client: ClientId, start: Option<FollowStart>, wait: u32) -> Ticket {
    let follow = Follow { start, wait, goes_on: true, await_creation: true, ..Follow::default() };
    world.call(client, &unborn(), None, |channel| Operation::Follow(channel, follow))
}

#[test]
fn a_reader_waits_for_a_channel_without_creating_it_and_gets_its_first_message_through_a_failover() {
    for loses_leader in [false, true] {
        play(|world, [reader, writer], _| {
            let at_end = Some(FollowStart::AtEnd(Default::default()));
            let brief = await_creation(world, reader, at_end, 500);
            let nothing = followed(world.outcome(brief));
            assert_eq!((nothing.after, nothing.end), (Some(Position::START), None));

            // The end is found afresh after a failover, so that reader goes on from its answer instead.
            let start = if loses_leader { nothing.after.map(FollowStart::After) } else { at_end };
            let read = await_creation(world, reader, start, 30_000);
            world.run_for(seconds(1));
            assert!(!world.has_ended(read) && !world.inspect(writer, &unborn()).unwrap().exists);
            if loses_leader {
                world.cut_power(A);
            }
            let send = world.send(writer, &unborn(), 100);
            let Ok(Reply::Sent(first)) = world.outcome(send) else { panic!("a send has failed") };
            world.run_until("the follow is answered", seconds(5), |world| world.has_ended(read));
            assert_eq!(followed(world.outcome(read)).messages[0].position, Some(first));
        });
    }
}

#[test]
fn a_creation_without_messages_wakes_the_reader_that_waits_for_it() {
    play(|world, [reader, writer], _| {
        let read = await_creation(world, reader, None, 30_000);
        world.run_for(seconds(1));
        let create = world.call(writer, &unborn(), None, |it| Operation::Append(it, Box::default()));
        let Ok(Reply::Appended(created)) = world.outcome(create) else { panic!("an append has failed") };
        world.run_until("the follow is answered", seconds(1), |world| world.has_ended(read));
        assert_eq!(followed(world.outcome(read)).end, created.end);
    });
}

#[test]
fn a_reader_that_awaits_creation_is_told_when_the_topic_is_deleted() {
    crate::cast::play(3, |world, client| {
        let topic = runnel_client::TopicChange { name: "feeds".into(), ..Default::default() };
        let create = world.administer(client, Operation::CreateTopic(topic));
        world.outcome(create).unwrap();
        let follow = Follow { wait: 30_000, await_creation: true, ..Follow::default() };
        let read =
            world.call(client, &Subject::new("feeds", "unborn"), None, |it| Operation::Follow(it, follow));
        world.run_for(seconds(1));
        assert!(!world.has_ended(read));
        let delete = world.administer(client, Operation::DeleteTopic("feeds".into()));
        world.outcome(delete).unwrap();
        world.run_until("the follow is answered", seconds(1), |world| world.has_ended(read));
        assert_eq!(world.outcome(read).unwrap_err().code(), Code::UnknownTopic);
    });
}

#[test]
fn a_deposed_leader_does_not_say_that_a_channel_has_yet_to_be_created() {
    play(|world, [reader, writer], _| {
        depose(world, reader, writer);
        let send = world.send(writer, &unborn(), 100);
        world.outcome(send).unwrap();
        let read = await_creation(world, reader, Some(FollowStart::After(Position::START)), 0);
        assert_eq!(followed(late(world, reader, read)).messages.len(), 1);
    });
}

#[test]
fn a_reader_that_awaits_creation_is_still_told_when_its_own_life_is_deleted() {
    play(|world, [reader, operator], first| {
        let read = follow(world, reader, Follow { await_creation: true, ..after(first, 30_000, true) });
        world.run_for(Duration::from_millis(100));
        world.call(operator, &feed(), None, |feed| Operation::Delete { channel: feed, force: true });
        assert_eq!(world.outcome(read).unwrap_err().code(), Code::NoSuchChannel);
    });
}

/// Creates the channel `unborn` with no messages, and with a limit of 3 s on its writer's silence.
fn begin_answer(world: &mut World, writer: ClientId) -> Position {
    let append = Append { form: Some(Form { abandon_after: 3_000, ..Form::default() }), ..Append::default() };
    let create = world.call(writer, &unborn(), None, |it| Operation::Append(it, Box::new(append)));
    let Ok(Reply::Appended(created)) = world.outcome(create) else { panic!("an append has failed") };
    created.end.unwrap()
}

fn keep_alive(world: &mut World, writer: ClientId) -> Verdict {
    let append = world.call(writer, &unborn(), None, |it| Operation::Append(it, Box::default()));
    let Ok(Reply::Appended(appended)) = world.outcome(append) else { panic!("an append has failed") };
    appended.verdict()
}

#[test]
fn a_reader_is_told_when_the_writer_has_fallen_silent_also_by_the_next_leader() {
    for loses_leader in [false, true] {
        play(|world, [reader, writer], _| {
            let start = begin_answer(world, writer);
            let read =
                world.call(reader, &unborn(), None, |it| Operation::Follow(it, after(start, 30_000, true)));
            for _ in 0..3 {
                world.run_for(seconds(2));
                assert_eq!(keep_alive(world, writer), Verdict::Added);
            }
            if loses_leader {
                world.cut_power(A);
            }
            world.run_for(Duration::from_millis(2_500));
            assert!(!world.has_ended(read));
            world.run_until("the follow is answered", seconds(1), |world| world.has_ended(read));
            let form = followed(world.outcome(read)).form.unwrap();
            assert!(form.closed && form.abandoned);
            assert_eq!(keep_alive(world, writer), Verdict::IsClosed);
        });
    }
}

#[test]
fn a_deposed_leader_does_not_abandon_a_channel_that_is_written_to_elsewhere() {
    play(|world, [reader, writer], _| {
        let start = begin_answer(world, writer);
        let read = world.call(reader, &unborn(), None, |it| Operation::Follow(it, after(start, 4_000, true)));
        world.run_for(seconds(2));
        depose(world, reader, writer);
        assert_eq!(keep_alive(world, writer), Verdict::Added);
        assert!(!followed(late(world, reader, read)).form.unwrap().closed);
    });
}

#[test]
fn a_follow_that_goes_on_in_a_quiet_shard_gets_no_message_that_has_expired() {
    play(|world, [client, _], first| {
        let (name, remove_groups) = ("feeds".into(), vec![GROUP.into()]);
        let brief =
            runnel_client::TopicChange { name, remove_groups, idle: Some(35_000), ..Default::default() };
        let set = world.administer(client, Operation::SetTopic(brief));
        world.outcome(set).unwrap();
        sent(world, client);
        // Without its lease the leader waits for an entry anyway. Over quick links, a lease is too short to last from heartbeat to heartbeat.
        world.slow_links(None, Duration::from_millis(80));
        // The shard logs the time after 32 s of quiet, and next after 64 s.
        world.run_for(seconds(47));
        let call = follow(world, client, after(first, 0, true));
        assert_eq!(world.outcome(call).map(drop).map_err(|failure| failure.code()), Err(Code::NoSuchChannel));
    });
}

#[test]
fn a_follow_that_goes_on_at_a_deposed_leader_gets_no_message_that_has_been_deleted() {
    play(|world, [loyal, informed], first| {
        sent(world, informed);
        depose(world, loyal, informed);
        let delete =
            world.call(informed, &feed(), None, |channel| Operation::Delete { channel, force: true });
        world.outcome(delete).unwrap();
        let call = follow(world, loyal, after(first, 0, true));
        let outcome = late(world, loyal, call).map(drop).map_err(|failure| failure.code());
        assert_eq!(outcome, Err(Code::NoSuchChannel));
    });
}

#[test]
fn a_lease_outlasts_any_number_of_deletes_and_sees_the_next_life() {
    play(|world, [client, operator], _| {
        let token = leased(world, client);
        for expected in [Ok(()), Err(Code::NoSuchChannel)] {
            let delete =
                world.call(operator, &feed(), None, |channel| Operation::Delete { channel, force: true });
            assert_eq!(world.outcome(delete).map(drop).map_err(|failure| failure.code()), expected);
        }
        sent(world, operator);
        let follow = follow_for(world, client, token, Follow::default());
        assert_eq!(followed(world.outcome(follow)).messages.len(), 1);
    });
}

#[test]
fn a_leased_name_counts_towards_max_channels_until_an_attach_displaces_the_lease() {
    crate::cast::play(3, |world, client| {
        let change =
            runnel_client::TopicChange { name: "feeds".into(), max_channels: Some(1), ..Default::default() };
        let create = world.administer(client, Operation::CreateTopic(change));
        world.outcome(create).unwrap();
        leased(world, client);

        let other = Subject::new("feeds", "other");
        let lease_other = |world: &mut World| {
            let lease =
                world.call(client, &other, Some(&GROUP.into()), |it| Operation::Lease(it, seconds(20)));
            world.outcome(lease).map(drop).map_err(|failure| failure.code())
        };
        assert_eq!(lease_other(world), Err(Code::TooManyChannels));
        let (attach, _) = world.attach(client, &feed(), GROUP);
        world.outcome(attach).unwrap();
        world.run_for(seconds(3));
        assert_eq!(lease_other(world), Ok(()));
    });
}

#[test]
fn max_channels_bounds_the_holds_on_names_that_have_no_channel() {
    let setup = |seed| Setup::plain(3, seed);
    crate::cast::play_so_often(1, setup, |world, client| {
        let change =
            runnel_client::TopicChange { name: "feeds".into(), max_channels: Some(1), ..Default::default() };
        let create = world.administer(client, Operation::CreateTopic(change));
        world.outcome(create).unwrap();
        let attach = |world: &mut World, number: u32| {
            let (ticket, hold) = world.attach(client, &Subject::new("feeds", &format!("n{number}")), GROUP);
            world.outcome(ticket).map(|_| hold).map_err(|failure| failure.code())
        };
        (0..2_048).for_each(|number| _ = attach(world, number).unwrap());
        assert_eq!(attach(world, 5_000).err(), Some(Code::TooManyChannels));

        // The attach would end the lease, and leave a hold that nothing had admitted.
        let leased = Subject::new("feeds", "n6000");
        let lease = world.call(client, &leased, Some(&GROUP.into()), |it| Operation::Lease(it, seconds(20)));
        world.outcome(lease).unwrap();
        assert_eq!(attach(world, 6_000).err(), Some(Code::TooManyChannels));

        // A name that is held already can change hands, and a detach makes room.
        let taken_over = attach(world, 0).unwrap();
        let detach = world.detach(taken_over);
        world.outcome(detach).unwrap();
        attach(world, 5_000).unwrap();
        world.close_client(client);
    });
}

/// The jump also ends the follow's wait, which the model would not accept, so the run is not judged.
#[test]
fn a_lease_lapses_in_time_although_both_clocks_of_its_leader_jump_an_hour() {
    let mut world = World::ready(Setup::plain(3, 0));
    let client = world.add_client();
    let topic = runnel_client::TopicChange { name: "feeds".into(), ..Default::default() };
    let create = world.administer(client, Operation::CreateTopic(topic));
    world.outcome(create).unwrap();
    let (first, token) = (sent(&mut world, client), leased(&mut world, client));
    follow_for(&mut world, client, token, after(first, 3_000, true));
    world.run_for(Duration::from_millis(500));
    world.step_both_clocks(A, seconds(3_600));
    world.run_for(seconds(40));
    assert_eq!(world.inspect(client, &feed()).unwrap().groups[0].holder, None);
}

#[test]
fn a_suspended_lease_that_commits_the_last_message_is_told_when_the_writer_falls_silent() {
    play(|world, [holder, operator], _| {
        let (answer, group) = (unborn(), GROUP.into());
        begin_answer(world, operator);
        let send = world.send(operator, &answer, 100);
        let Ok(Reply::Sent(last)) = world.outcome(send) else { panic!("a send has failed") };
        let lease = world.call(holder, &answer, Some(&group), |it| Operation::Lease(it, seconds(20)));
        let Ok(Reply::Leased(held)) = world.outcome(lease) else { panic!("a lease is refused") };
        let suspend =
            world.call(operator, &answer, None, |it| Operation::Suspend(it, Suspension::For(seconds(60))));
        world.outcome(suspend).unwrap();

        let call = |world: &mut World, operation| {
            world
                .call(holder, &answer, Some(&group), |it| Operation::Leased(it, Token(held.token), operation))
        };
        let read = call(world, LeaseOperation::Follow(Follow { wait: 20_000, ..Follow::default() }));
        world.run_for(Duration::from_millis(500));
        let commit = call(world, LeaseOperation::Hold(HoldOperation::Commit(last)));
        world.outcome(commit).unwrap();
        world.run_until("the follow is answered", seconds(4), |world| world.has_ended(read));
        assert!(followed(world.outcome(read)).form.unwrap().abandoned);
    });
}

fn follows(world: &World) -> u64 {
    [A, B, C].iter().filter_map(|&node| world.status(node)).map(|status| status.counters["follows"]).sum()
}

#[test]
fn a_tail_gets_each_message_once_and_promptly_while_its_leaders_are_deposed() {
    for window in [0, 500] {
        play(|world, [reader, writer], first| {
            let tail = world.open_tail(reader, &feed(), Follow { window, ..Follow::default() });
            let mut all = vec![first];
            for is_deposed in [false, true, false] {
                if is_deposed {
                    depose(world, reader, writer);
                }
                all.extend((0..10).map(|_| sent(world, writer)).collect::<Vec<_>>());
                if is_deposed {
                    world.run_for(seconds(2));
                    world.unstall(reader);
                }
                world.run_until("it has them all", seconds(5), |world| world.tail(tail).taken == all);
            }
            world.close_tail(tail);
        });
    }
}

#[test]
fn a_closed_tail_leaves_no_follow_on_the_leader() {
    play(|world, [reader, _], _| {
        let tail = world.open_tail(reader, &feed(), Follow { wait: 30_000, ..Follow::default() });
        world.run_for(seconds(1));
        assert_eq!(follows(world), 1);
        world.close_tail(tail);
        world.run_until("the follow is dropped", seconds(1), |world| follows(world) == 0);
    });
}

#[test]
fn a_tail_ends_with_its_channel_s_closure_or_deletion() {
    let close = |feed| {
        let form = Some(Form { closed: true, ..Form::default() });
        Operation::Append(feed, Append { form, ..Append::default() }.into())
    };
    let delete = |channel| Operation::Delete { channel, force: true };
    let ends: [(fn(_) -> _, _); 2] = [(close, Ok(())), (delete, Err(Code::NoSuchChannel))];
    for (end, expected) in ends {
        play(|world, [reader, writer], first| {
            let tail = world.open_tail(reader, &feed(), Follow::default());
            let second = sent(world, writer);
            world.run_for(seconds(1));
            world.call(writer, &feed(), None, end);
            world.run_until("it ends", seconds(1), |world| world.tail(tail).ended.is_some());
            assert_eq!(
                (world.tail(tail).ended, &world.tail(tail).taken[..]),
                (Some(expected), &[first, second][..])
            );
        });
    }
}

#[test]
fn a_frozen_reader_is_pushed_its_window_and_no_more() {
    play(|world, [reader, writer], first| {
        let tail =
            world.open_tail(reader, &feed(), Follow { window: 1_000, wait: 30_000, ..Follow::default() });
        world.run_for(seconds(1));
        world.freeze(reader);
        let all = Vec::from_iter([first].into_iter().chain((0..20).map(|_| sent(world, writer))));
        assert_eq!(follows(world), 0);
        world.thaw(reader);
        world.run_until("it has them all", seconds(5), |world| world.tail(tail).taken == all);
        world.close_tail(tail);
    });
}
