//! History that has moved to the bucket reads as before, takes no room on the nodes, and is erased and pruned with care.

use std::time::Duration;

use runnel_client::protocol::Operation;
use runnel_client::{Append, Code, Message, NEVER, Position, Reply, ShardId, Start, TopicChange};
use runnel_model::cold::{UNRESEALED_SHARDS, derive_keys};
use runnel_proto::wire::effects::Group;
use runnel_proto::wire::erasure_status::Obstacle;
use runnel_proto::wire::{Effects, Empty};
use runnel_sim::{BucketHealth, ClientId, Setup, Subject, Ticket, World};

use crate::cast::*;
use crate::quotas::send_as;

const COLD_AFTER: Duration = seconds(1);
/// With this `cold_after`, no topic's messages move.
const A_YEAR: Duration = seconds(365 * 86_400);

fn with_bucket(seed: u64) -> Setup {
    let mut setup = Setup { cold_after: Some(COLD_AFTER), ..with_short_memory(seed) };
    setup.config.extent_bytes = 32 << 10;
    setup
}

fn play_with_bucket(script: impl Fn(&mut World, ClientId)) {
    play_so_often(5, with_bucket, script);
}

/// The judge of histories knows no trims, so these are made in the topic that only the model judges.
fn play_with_trims(script: impl Fn(&mut World, ClientId)) {
    play_with_bucket(|world, client| {
        assert_eq!(
            world.ask(
                client,
                Operation::CreateTopic(TopicChange { add_groups: vec![GROUP.into()], ..feeds() })
            ),
            Ok(())
        );
        script(world, client);
    });
}

fn feeds() -> TopicChange {
    TopicChange { name: "feeds".into(), ..TopicChange::default() }
}

fn feed(name: &str) -> Subject {
    Subject::new("feeds", name)
}

fn named(name: &str) -> Subject {
    Subject::new("default", name)
}

fn send(world: &mut World, client: ClientId, subject: &Subject, count: usize) -> Vec<Position> {
    let send_one = |_| {
        let send = world.send(client, subject, 3_000);
        let Ok(Reply::Sent(position)) = world.outcome(send) else { panic!("a send has failed") };
        position
    };
    (0..count).map(send_one).collect()
}

/// Sends messages, and has them read.
fn converse(world: &mut World, client: ClientId, subject: &Subject, count: usize) -> Vec<Position> {
    let (attach, hold) = world.attach(client, subject, GROUP);
    world.outcome(attach).unwrap();
    let positions = send(world, client, subject, count);
    world.committed(hold, positions[count - 1]);
    positions
}

fn total(world: &World, counter: &str) -> u64 {
    [A, B, C].into_iter().map(|node| world.counter(node, counter)).sum()
}

fn await_cold(world: &mut World, messages: u64) {
    world
        .run_until("the messages have moved", seconds(90), |world| total(world, "cold_messages") >= messages);
    world.run_for(seconds(1));
    assert_eq!(total(world, "cold_messages"), messages);
}

fn page(world: &mut World, read: Ticket) -> Result<Vec<Message>, Code> {
    match world.outcome(read).map_err(|failure| failure.code())? {
        Reply::Page(page) => Ok(page.messages),
        other => panic!("a read gave {other:?}"),
    }
}

fn read(
    world: &mut World,
    client: ClientId,
    subject: &Subject,
    start: Start,
    limit: u32,
) -> Result<Vec<Message>, Code> {
    let read = world.call(client, subject, None, |it| Operation::Read(it, start, limit));
    page(world, read)
}

fn replay(world: &mut World, client: ClientId, subject: &Subject) -> Result<Vec<Position>, Code> {
    Ok(read(world, client, subject, Start::Oldest, 100)?.iter().map(|it| it.position).collect())
}

fn delete(world: &mut World, client: ClientId, subject: &Subject) {
    let delete = world.call(client, subject, None, |channel| Operation::Delete { channel, force: true });
    world.outcome(delete).unwrap();
}

fn try_trim(world: &mut World, client: ClientId, subject: &Subject, through: Position) -> Result<(), Code> {
    let effects = Some(Effects { group: None, trim_through: Some(through) });
    let append = Box::new(Append { effects, ..Append::default() });
    let trim = world.call(client, subject, Some(&GROUP.into()), |it| Operation::Append(it, append));
    world.outcome(trim).map(drop).map_err(|failure| failure.code())
}

fn trim(world: &mut World, client: ClientId, subject: &Subject, through: Position) {
    try_trim(world, client, subject, through).unwrap();
}

fn set_cold_after(world: &mut World, client: ClientId, span: Duration) {
    assert_eq!(world.ask(client, Operation::SetColdAfter(span)), Ok(()));
}

/// Leaves one extent with three messages, and three that are 90 s younger. Gives those.
fn two_sittings_in_one_extent(world: &mut World, client: ClientId) -> Vec<Position> {
    set_cold_after(world, client, seconds(100));
    converse(world, client, &chat(), 3);
    world.run_for(seconds(90));
    let later = converse(world, client, &chat(), 3);
    set_cold_after(world, client, COLD_AFTER);
    await_cold(world, 6);
    assert_eq!(disks_with_each_key(world), [3]);
    later
}

fn change_topic(world: &mut World, client: ClientId, change: TopicChange) {
    assert_eq!(
        world.ask(client, Operation::SetTopic(TopicChange { name: "default".into(), ..change })),
        Ok(())
    );
}

fn disks_with(world: &World, bytes: &[u8]) -> usize {
    [A, B, C].into_iter().filter(|&node| world.disk_has(node, bytes)).count()
}

fn disks_with_each_key(world: &World) -> Vec<usize> {
    world.extent_keys().iter().map(|key| disks_with(world, key)).collect()
}

/// The place, in an extent, of the oldest message that some key on some disk opens.
fn oldest_key_on_disks(world: &World, extent: usize) -> Option<usize> {
    let chain = std::iter::successors(Some(world.extent_keys()[extent]), |&key| Some(derive_keys(key)[0]));
    chain.take(12).position(|key| disks_with(world, &key) > 0)
}

#[test]
fn every_read_gives_the_same_page_from_the_bucket_as_from_the_disk() {
    play_with_bucket(|world, client| {
        world.set_bucket_health(BucketHealth::Failing);
        converse(world, client, &chat(), 30);
        send(world, client, &chat(), 5);
        let all = read(world, client, &chat(), Start::Oldest, 100).unwrap();
        let starts = all.iter().flat_map(|it| {
            [
                Start::From(it.position),
                Start::Since(it.time),
                Start::Since(it.time + 1),
                Start::Last(it.position.seq),
            ]
        });
        let reads = Vec::from_iter(starts.flat_map(|start| [1, 12, 100].map(|limit| (start, limit))));
        let pages = |world: &mut World| {
            Vec::from_iter(reads.iter().map(|&(start, limit)| read(world, client, &chat(), start, limit)))
        };
        let from_disk = pages(world);
        assert_eq!(total(world, "cold_reads"), 0);
        world.set_bucket_health(BucketHealth::Healthy);
        await_cold(world, 30);
        assert!(pages(world) == from_disk && total(world, "cold_reads") > 0);
    });
}

#[test]
fn what_has_been_read_leaves_every_disk_and_is_not_copied_to_an_empty_one() {
    play_with_bucket(|world, client| {
        let positions = converse(world, client, &chat(), 100);
        let bodies = read(world, client, &chat(), Start::Oldest, 50).unwrap();
        send(world, client, &named("unread"), 30);
        let has_body = |file: &[u8]| {
            file.split(|&byte| byte == 0).any(|run| bodies.iter().any(|it| run.starts_with(&it.body)))
        };
        let have_left = |world: &mut World| {
            let mut files = [A, B, C].into_iter().flat_map(|node| world.file_contents(node));
            files.all(|(name, bytes)| name.ends_with(".spare") || !has_body(&bytes))
        };
        assert!(!have_left(world));
        world.run_until("the disks have let go", seconds(30), have_left);
        assert!(world.wipe(A));
        world.heal();
        world.run_until("A leads again", seconds(60), |world| world.leader(SHARD) == Some(A));
        assert!(world.file_contents(A).iter().all(|(_, bytes)| !has_body(bytes)));
        assert_eq!(replay(world, client, &chat()), Ok(positions));
    });
}

#[test]
fn a_read_that_the_move_overtakes_still_gives_a_whole_page() {
    let setup = |seed| Setup { cold_after: Some(Duration::from_millis(100)), ..with_bucket(seed) };
    play_so_often(5, setup, |world, client| {
        converse(world, client, &chat(), 5);
        await_cold(world, 5);
        let last = *send(world, client, &chat(), 80).last().unwrap();
        let hold = world.attached(client);
        world.await_message(hold, last);
        world.delay_bucket_once(seconds(7));
        // The holder's own commit would wait for its read.
        let reader = world.add_client();
        let read = world.call(reader, &chat(), None, |it| Operation::Read(it, Start::Oldest, 100));
        world.run_until("the read is at the bucket", seconds(1), |world| total(world, "cold_reads") == 1);
        world.committed(hold, last);
        assert_eq!(page(world, read).map(|page| page.len()), Ok(85));
        assert_eq!(total(world, "cold_reads"), 2);
    });
}

#[test]
fn a_bucket_that_hangs_delays_only_replays_and_moves_no_leader() {
    play_with_bucket(|world, client| {
        let (old, first_term) = (converse(world, client, &chat(), 20), term(world, A));
        await_cold(world, 20);
        world.set_bucket_health(BucketHealth::Hung);
        let stuck = Vec::from_iter(
            (0..40).map(|_| world.call(client, &chat(), None, |it| Operation::Read(it, Start::Oldest, 0))),
        );
        let began = world.now();
        let new = converse(world, client, &named("new"), 20);
        assert_eq!(replay(world, client, &named("new")), Ok(new.clone()));
        assert!(world.now() < began + seconds(1));
        assert!(stuck.into_iter().all(|read| page(world, read) == Err(Code::Unavailable)));
        world.run_for(seconds(20));
        assert_eq!(replay(world, client, &named("new")), Ok(new));

        world.set_bucket_health(BucketHealth::Healthy);
        assert_eq!(replay(world, client, &chat()), Ok(old));
        await_cold(world, 40);
        assert_eq!(term(world, A), first_term);
    });
}

#[test]
fn a_new_group_gets_all_that_is_in_the_bucket_once_that_works() {
    play_with_bucket(|world, client| {
        let mut positions = converse(world, client, &chat(), 30);
        await_cold(world, 30);
        positions.extend(send(world, client, &chat(), 3));
        change_topic(
            world,
            client,
            TopicChange { add_groups: vec!["late".into()], ..TopicChange::default() },
        );
        world.set_bucket_health(BucketHealth::Failing);
        let (_, hold) = world.attach(client, &chat(), "late");
        world.run_for(seconds(5));
        assert_eq!(world.hold(hold).taken, []);
        world.heal();
        world.await_message(hold, positions[32]);
        assert_eq!(world.hold(hold).taken, positions);
    });
}

#[test]
fn a_pack_stays_until_neither_half_of_a_split_shard_needs_it() {
    play_with_bucket(|world, client| {
        let is_upper = |name: &String| runnel_proto::name::hash(b"", name.as_bytes()) >> 31 == 1;
        let in_half =
            |upper| named(&(0..).map(|it| format!("c{it}")).find(|it| is_upper(it) == upper).unwrap());
        let (lower, upper) = (in_half(false), in_half(true));
        world.set_bucket_health(BucketHealth::Failing);
        converse(world, client, &lower, 5);
        let positions = converse(world, client, &upper, 5);
        world.run_for(seconds(5));
        world.set_bucket_health(BucketHealth::Healthy);
        await_cold(world, 10);
        assert_eq!(world.ask(client, Operation::SplitShard(SHARD)), Ok(()));
        world.run_until("the child serves", seconds(20), |world| world.leader(ShardId(2)).is_some());
        let packs_without = |world: &mut World, subject| {
            delete(world, client, subject);
            world.run_for(seconds(5));
            world.prune_bucket();
            world.packs()
        };
        assert_eq!(packs_without(world, &lower), 1);
        assert_eq!(replay(world, client, &upper), Ok(positions));
        assert_eq!(packs_without(world, &upper), 0);
    });
}

#[test]
fn a_pack_that_has_yet_to_be_logged_is_not_pruned() {
    play_with_bucket(|world, client| {
        world.set_bucket_health(BucketHealth::Late);
        let mut positions = Vec::new();
        for packs in 1..=2 {
            positions.extend(converse(world, client, &chat(), 5));
            world.run_until("the pack is there", seconds(20), |world| world.packs() == packs);
            world.prune_bucket();
            assert_eq!(world.packs(), packs);
            await_cold(world, 5 * packs as u64);
        }
        assert_eq!(replay(world, client, &chat()), Ok(positions));
    });
}

#[test]
fn erasure_destroys_the_keys_of_a_deleted_channel_whose_name_is_still_held() {
    play_with_bucket(|world, client| {
        for (subject, messages) in [(chat(), 5), (named("secret"), 10)] {
            converse(world, client, &subject, 5);
            await_cold(world, messages);
        }
        delete(world, client, &named("secret"));
        world.erase(client);
        assert_eq!(disks_with_each_key(world), [3, 0]);
    });
}

#[test]
fn a_pack_that_was_under_way_brings_back_no_name_and_no_key_that_has_been_erased() {
    play_with_bucket(|world, client| {
        world.delay_bucket_once(seconds(50));
        let (attach, hold) = world.attach(client, &named("secret"), GROUP);
        world.outcome(attach).unwrap();
        let positions = send(world, client, &named("secret"), 1);
        world.committed(hold, positions[0]);
        world.detach(hold);
        world.run_until("the pack is there", seconds(20), |world| world.packs() == 1);
        delete(world, client, &named("secret"));
        world.erase(client);
        world.run_for(seconds(50));
        assert_eq!((disks_with(world, b"secret"), disks_with_each_key(world)), (0, vec![0]));
        world.prune_bucket();
        assert_eq!(world.packs(), 0);
    });
}

#[test]
fn erasure_destroys_the_keys_of_what_has_left_the_history_although_nothing_writes_the_record() {
    play_with_bucket(|world, client| {
        change_topic(world, client, TopicChange { history: Some(60_000), ..TopicChange::default() });
        converse(world, client, &chat(), 5);
        world.run_for(seconds(40));
        let later = converse(world, client, &chat(), 5);
        await_cold(world, 10);
        world.erase(client);
        assert_eq!(disks_with_each_key(world), [3, 3]);
        world.run_for(seconds(25));
        world.erase(client);
        assert_eq!(disks_with_each_key(world), [0, 3]);
        assert_eq!(replay(world, client, &chat()), Ok(later));
    });
}

#[test]
fn what_a_shorter_history_takes_of_an_extent_is_erased_while_the_bucket_fails() {
    play_with_bucket(|world, client| {
        let later = two_sittings_in_one_extent(world, client);
        change_topic(world, client, TopicChange { history: Some(60_000), ..TopicChange::default() });
        world.set_bucket_health(BucketHealth::Failing);
        world.erase(client);
        assert_eq!(oldest_key_on_disks(world, 0), Some(3));
        world.set_bucket_health(BucketHealth::Healthy);
        assert_eq!(replay(world, client, &chat()), Ok(later));
    });
}

#[test]
fn what_time_alone_takes_of_an_extent_is_erased_while_the_bucket_fails() {
    play_with_bucket(|world, client| {
        let later = two_sittings_in_one_extent(world, client);
        change_topic(world, client, TopicChange { history: Some(200_000), ..TopicChange::default() });
        world.set_bucket_health(BucketHealth::Failing);
        world.erase(client);
        assert_eq!(oldest_key_on_disks(world, 0), Some(0));
        world.run_for(seconds(130));
        world.erase(client);
        assert_eq!(oldest_key_on_disks(world, 0), Some(3));
        world.set_bucket_health(BucketHealth::Healthy);
        assert_eq!(replay(world, client, &chat()), Ok(later));
    });
}

#[test]
fn what_a_late_group_has_read_of_an_extent_is_erased_while_the_bucket_fails() {
    play_with_bucket(|world, client| {
        change_topic(world, client, TopicChange { history: Some(60_000), ..TopicChange::default() });
        set_cold_after(world, client, A_YEAR);
        let positions = converse(world, client, &chat(), 2);
        set_cold_after(world, client, COLD_AFTER);
        await_cold(world, 2);
        change_topic(
            world,
            client,
            TopicChange { add_groups: vec!["late".into()], ..TopicChange::default() },
        );
        let (_, hold) = world.attach(client, &chat(), "late");
        world.await_message(hold, positions[1]);
        world.set_bucket_health(BucketHealth::Failing);
        world.committed(hold, positions[0]);
        world.run_for(seconds(80));
        world.erase(client);
        assert_eq!(oldest_key_on_disks(world, 0), Some(1));
        world.set_bucket_health(BucketHealth::Healthy);
        assert_eq!(replay(world, client, &chat()), Ok(positions[1..].to_vec()));
    });
}

#[test]
fn a_lost_pack_is_reported_as_damage_and_harms_no_replica() {
    let mut world = World::ready(with_bucket(0));
    let (client, world) = (world.add_client(), &mut world);
    converse(world, client, &chat(), 5);
    await_cold(world, 5);
    send(world, client, &chat(), 2);
    world.lose_packs();
    assert_eq!(replay(world, client, &chat()), Err(Code::Damaged));
    assert_eq!(read(world, client, &chat(), Start::Last(2), 0).map(|page| page.len()), Ok(2));
    assert_eq!(total(world, "damaged_replicas"), 0);
}

#[test]
fn erasure_destroys_the_key_of_a_trimmed_extent_although_nothing_moves_any_more() {
    play_with_trims(|world, client| {
        let positions = converse(world, client, &feed("chat"), 6);
        await_cold(world, 6);
        set_cold_after(world, client, A_YEAR);
        world.erase(client);
        trim(world, client, &feed("chat"), positions[2]);
        assert_eq!(disks_with_each_key(world), [3]);
        world.erase(client);
        assert_eq!(oldest_key_on_disks(world, 0), Some(3));
        assert_eq!(replay(world, client, &feed("chat")), Ok(positions[3..].to_vec()));
    });
}

#[test]
fn the_key_of_a_trimmed_extent_goes_within_erase_within() {
    for health in [BucketHealth::Healthy, BucketHealth::Failing, BucketHealth::Hung] {
        play_with_trims(|world, client| {
            assert_eq!(world.ask(client, Operation::SetEraseWithin(seconds(30))), Ok(()));
            let positions = converse(world, client, &feed("chat"), 6);
            await_cold(world, 6);
            set_cold_after(world, client, A_YEAR);
            world.set_bucket_health(health);
            trim(world, client, &feed("chat"), positions[2]);
            world.run_for(seconds(30));
            assert_eq!(oldest_key_on_disks(world, 0), Some(3));
        });
    }
}

#[test]
fn a_cut_extent_is_read_through_a_rebuilt_replica_whatever_its_cache_has() {
    play_with_trims(|world, client| {
        let positions = converse(world, client, &feed("chat"), 6);
        await_cold(world, 6);
        for dead in 1..6 {
            trim(world, client, &feed("chat"), positions[dead - 1]);
            if dead == 3 {
                assert!(world.wipe(A));
                world.heal();
                world.run_until("A leads again", seconds(60), |world| world.leader(SHARD) == Some(A));
            }
            assert_eq!(replay(world, client, &feed("chat")), Ok(positions[dead..].to_vec()));
        }
    });
}

#[test]
fn an_extent_with_a_single_key_is_cut_by_no_trim_until_it_has_been_resealed() {
    play_with_trims(|world, client| {
        world.write_old_packs();
        let mut positions = Vec::new();
        for moved in [3, 6] {
            positions.extend(converse(world, client, &feed("chat"), 3));
            await_cold(world, moved);
        }
        world.upgrade_packs();
        world.set_bucket_refuses_uploads(true);
        // The next leader has yet to load the record.
        for node in [A, B, C] {
            world.kill(node);
        }
        world.heal();
        world.set_bucket_refuses_uploads(true);
        world.run_for(seconds(10));
        assert_eq!(try_trim(world, client, &feed("chat"), positions[3]), Err(Code::Unavailable));
        trim(world, client, &feed("chat"), positions[2]);
        world.erase(client);
        assert_eq!(disks_with_each_key(world)[..2], [0, 3]);

        world.set_bucket_refuses_uploads(false);
        world.run_for(seconds(40));
        world.set_bucket_health(BucketHealth::Failing);
        trim(world, client, &feed("chat"), positions[3]);
        world.erase(client);
        let resealed = world.extent_keys().len() - 1;
        assert_eq!([1, resealed].map(|extent| oldest_key_on_disks(world, extent)), [None, Some(1)]);
        world.set_bucket_health(BucketHealth::Healthy);
        assert_eq!(replay(world, client, &feed("chat")), Ok(positions[4..].to_vec()));
    });
}

#[test]
fn an_extent_with_a_single_key_is_cut_by_no_shorter_history_until_it_has_been_resealed() {
    play_with_bucket(|world, client| {
        world.write_old_packs();
        let later = two_sittings_in_one_extent(world, client);
        let (operator, history) = (world.add_client(), Some(60_000));
        let change = TopicChange { name: "default".into(), history, ..TopicChange::default() };
        world.administer(operator, Operation::SetTopic(change));
        world.run_for(seconds(3));
        assert_eq!(replay(world, client, &chat()).map(|all| all.len()), Ok(6));
        world.upgrade_packs();
        world.run_for(seconds(35));
        world.erase(client);
        assert_eq!([0, 1].map(|extent| oldest_key_on_disks(world, extent)), [None, Some(3)]);
        assert_eq!(replay(world, client, &chat()), Ok(later));
    });
}

/// Leaves an extent with a single key, of which a late group has let the first of two messages die.
fn cut_single_key(world: &mut World, client: ClientId) {
    change_topic(world, client, TopicChange { history: Some(60_000), ..TopicChange::default() });
    world.write_old_packs();
    set_cold_after(world, client, A_YEAR);
    let positions = converse(world, client, &chat(), 2);
    set_cold_after(world, client, COLD_AFTER);
    await_cold(world, 2);
    change_topic(world, client, TopicChange { add_groups: vec!["late".into()], ..TopicChange::default() });
    let (_, hold) = world.attach(client, &chat(), "late");
    world.await_message(hold, positions[1]);
    world.committed(hold, positions[0]);
    world.run_for(seconds(80));
}

#[test]
fn a_pack_that_was_under_way_brings_back_no_key_to_what_has_been_trimmed_and_erased() {
    play_with_trims(|world, client| {
        world.delay_bucket_once(seconds(50));
        let positions = converse(world, client, &feed("chat"), 6);
        world.run_until("the pack is there", seconds(20), |world| world.packs() == 1);
        set_cold_after(world, client, A_YEAR);
        trim(world, client, &feed("chat"), positions[2]);
        world.erase(client);
        world.run_for(seconds(50));
        assert_eq!(disks_with_each_key(world)[0], 0);
    });
}

#[test]
fn an_unreadable_pack_holds_up_only_the_erasure_of_its_own_key() {
    play_with_trims(|world, client| {
        cut_single_key(world, client);
        world.set_packs_unreadable(true);
        world.upgrade_packs();
        for (name, messages) in [("later", 5), ("latest", 8)] {
            converse(world, client, &feed(name), 3);
            await_cold(world, messages);
            delete(world, client, &feed(name));
            assert_eq!(world.ask(client, Operation::Erase), Ok(()));
            world.run_for(seconds(30));
            for erasure in [A, B, C].map(|node| world.erasure(node).unwrap()) {
                assert!(erasure.erased_before < world.cluster().erase_before);
                assert_eq!(erasure.obstacle(), Obstacle::Bucket);
            }
        }
        assert_eq!(disks_with_each_key(world), [3, 0, 0]);
        world.set_packs_unreadable(false);
        world.erase(client);
        assert_eq!(
            [0, 1, 2, 3].map(|extent| oldest_key_on_disks(world, extent)),
            [None, None, None, Some(1)]
        );
    });
}

#[test]
fn no_group_is_added_until_every_extent_with_a_single_key_has_been_resealed() {
    play_with_bucket(|world, client| {
        assert_eq!(world.ask(client, Operation::SetEraseWithin(seconds(30))), Ok(()));
        change_topic(world, client, TopicChange { history: Some(120_000), ..TopicChange::default() });
        world.write_old_packs();
        set_cold_after(world, client, A_YEAR);
        let positions = converse(world, client, &chat(), 2);
        set_cold_after(world, client, COLD_AFTER);
        await_cold(world, 2);
        [A, B, C].into_iter().for_each(|node| world.kill(node));
        world.heal();
        world.set_bucket_refuses_uploads(true);

        let late =
            TopicChange { name: "default".into(), add_groups: vec!["late".into()], ..TopicChange::default() };
        let unresealed = |world: &World| total(world, UNRESEALED_SHARDS);
        // The first try comes before the shard's leader has reported.
        for _ in 0..2 {
            assert_eq!(world.ask(client, Operation::SetTopic(late.clone())), Err(Code::Unavailable));
            world.run_for(seconds(5));
        }
        assert_eq!((unresealed(world), world.cluster().topic(b"default").unwrap().group(b"late")), (1, None));
        change_topic(world, client, TopicChange { add_groups: vec![GROUP.into()], ..TopicChange::default() });

        world.set_bucket_refuses_uploads(false);
        world.run_until("the extent has been resealed", seconds(60), |world| unresealed(world) == 0);
        world.run_for(seconds(3));
        assert_eq!(world.ask(client, Operation::SetTopic(late)), Ok(()));
        let (_, hold) = world.attach(client, &chat(), "late");
        world.await_message(hold, positions[1]);
        world.set_bucket_health(BucketHealth::Failing);
        world.committed(hold, positions[0]);
        world.run_for(seconds(180));
        let resealed = world.extent_keys().len() - 1;
        assert_eq!([0, resealed].map(|extent| oldest_key_on_disks(world, extent)), [None, Some(1)]);
    });
}

#[test]
fn a_damaged_pack_with_single_keys_keeps_new_groups_out_of_its_own_topic_only() {
    play_with_trims(|world, client| {
        world.write_old_packs();
        converse(world, client, &chat(), 2);
        await_cold(world, 2);
        let lost = world.lose_packs();
        converse(world, client, &feed("chat"), 2);
        await_cold(world, 4);
        let add_group = |world: &mut World, topic: &str, group: &str| {
            let change =
                TopicChange { name: topic.into(), add_groups: vec![group.into()], ..TopicChange::default() };
            world.ask(client, Operation::SetTopic(change))
        };
        // The second round's leaders have to find the damage anew.
        for group in ["late", "later"] {
            [A, B, C].into_iter().for_each(|node| world.kill(node));
            world.heal();
            assert_eq!(add_group(world, "default", group), Err(Code::Unavailable));
            world.run_for(seconds(40));
            assert_eq!(add_group(world, "feeds", group), Ok(()));
            assert_eq!(add_group(world, "default", group), Err(Code::Unavailable));
        }
        world.return_packs(lost);
        world.run_until("all is resealed", seconds(90), |world| total(world, UNRESEALED_SHARDS) == 0);
        world.run_for(seconds(3));
        assert_eq!(add_group(world, "default", "late"), Ok(()));
    });
}

#[test]
fn a_key_that_was_cut_before_the_upgrade_is_waited_for_and_goes_with_its_channel_while_the_bucket_fails() {
    play_with_bucket(|world, client| {
        cut_single_key(world, client);
        world.set_bucket_health(BucketHealth::Failing);
        world.upgrade_packs();
        assert_eq!(world.ask(client, Operation::Erase), Ok(()));
        world.run_for(seconds(30));
        for erasure in [A, B, C].map(|node| world.erasure(node).unwrap()) {
            assert!(erasure.erased_before < world.cluster().erase_before);
            assert_eq!(erasure.obstacle(), Obstacle::Bucket);
        }
        assert_eq!(disks_with_each_key(world), [3]);
        delete(world, client, &chat());
        world.erase(client);
        assert_eq!(disks_with_each_key(world), [0]);
    });
}

/// A known issue (journal 3713).
#[test]
#[should_panic(expected = "the cut key is still on the disks")]
fn a_key_that_was_cut_before_the_upgrade_goes_while_the_bucket_takes_no_uploads() {
    play_with_bucket(|world, client| {
        cut_single_key(world, client);
        world.set_bucket_refuses_uploads(true);
        world.upgrade_packs();
        assert_eq!(world.ask(client, Operation::Erase), Ok(()));
        world.run_for(seconds(300));
        assert_eq!(disks_with_each_key(world)[0], 0, "the cut key is still on the disks");
    });
}

/// These are the changelog's steps for a topic whose extents are due to be cut by time.
#[test]
fn a_single_key_is_not_cut_by_time_while_its_history_is_never() {
    play_with_bucket(|world, client| {
        assert_eq!(world.ask(client, Operation::SetEraseWithin(seconds(30))), Ok(()));
        let history = |history| TopicChange { history: Some(history), ..TopicChange::default() };
        change_topic(world, client, history(60_000));
        world.write_old_packs();
        set_cold_after(world, client, A_YEAR);
        let positions = converse(world, client, &chat(), 2);
        set_cold_after(world, client, COLD_AFTER);
        await_cold(world, 2);
        change_topic(
            world,
            client,
            TopicChange { add_groups: vec!["late".into()], ..TopicChange::default() },
        );
        let (_, hold) = world.attach(client, &chat(), "late");
        world.await_message(hold, positions[1]);
        world.committed(hold, positions[0]);

        change_topic(world, client, history(NEVER));
        world.erase(client);
        world.upgrade_packs();
        world.set_bucket_refuses_uploads(true);
        world.run_for(seconds(100));
        world.erase(client);
        world.set_bucket_refuses_uploads(false);
        world.run_until("the extent has been resealed", seconds(60), |world| {
            total(world, UNRESEALED_SHARDS) == 0
        });
        assert_eq!(replay(world, client, &chat()), Ok(positions));

        change_topic(world, client, history(60_000));
        world.set_bucket_health(BucketHealth::Failing);
        world.run_for(seconds(30));
        let resealed = world.extent_keys().len() - 1;
        assert_eq!([0, resealed].map(|extent| oldest_key_on_disks(world, extent)), [None, Some(1)]);
    });
}

#[test]
fn an_erasure_that_cuts_no_extent_does_not_wait_for_the_bucket() {
    play_with_bucket(|world, client| {
        converse(world, client, &chat(), 6);
        await_cold(world, 6);
        world.set_bucket_health(BucketHealth::Hung);
        world.delay_bucket_once(seconds(200));
        converse(world, client, &named("new"), 6);
        delete(world, client, &chat());
        world.erase(client);
        assert_eq!(disks_with_each_key(world)[0], 0);
    });
}

#[test]
fn an_erasure_ends_although_trims_never_do() {
    play_with_trims(|world, client| {
        let subjects = Vec::from_iter((0..8).map(|number| feed(&format!("c{number}"))));
        let all = Vec::from_iter(subjects.iter().map(|subject| converse(world, client, subject, 10)));
        await_cold(world, 80);
        let first_keys = world.extent_keys().len();
        let mut trims = (0..9).flat_map(|at| subjects.iter().zip(&all).map(move |it| (it.0, it.1[at])));
        trims.by_ref().take(8).for_each(|(subject, through)| trim(world, client, subject, through));
        assert_eq!(world.ask(client, Operation::Erase), Ok(()));
        let cutoff = world.cluster().erase_before;
        while [A, B, C].iter().any(|&node| world.erasure(node).unwrap().erased_before < cutoff) {
            let (subject, through) = trims.next().expect("the erasure ends first");
            trim(world, client, subject, through);
            world.run_for(Duration::from_millis(400));
        }
        assert_eq!(disks_with_each_key(world)[..first_keys], [0; 8]);
    });
}

#[test]
fn a_shorter_history_holds_for_a_missing_pack_that_is_copied_back() {
    play_with_bucket(|world, client| {
        let later = two_sittings_in_one_extent(world, client);
        let other =
            |history| TopicChange { name: "other".into(), history: Some(history), ..TopicChange::default() };
        assert_eq!(world.ask(client, Operation::CreateTopic(other(3_600_000))), Ok(()));
        world.run_for(seconds(5));
        let packs = world.lose_packs();
        let operator = world.add_client();
        let change = TopicChange { name: "default".into(), ..other(60_000) };
        world.administer(operator, Operation::SetTopic(change));
        world.run_for(seconds(3));
        assert_eq!(world.ask(client, Operation::SetTopic(other(60_000))), Ok(()));
        world.return_packs(packs);
        world.run_for(seconds(3));
        assert_eq!(replay(world, client, &chat()), Ok(later));
    });
}

#[test]
fn cold_messages_that_have_left_the_history_count_towards_no_limit() {
    play_with_bucket(|world, client| {
        two_sittings_in_one_extent(world, client);
        let (history, max_unread_bytes) = (Some(60_000), Some(11_000));
        let remove_groups = vec![GROUP.into()];
        change_topic(
            world,
            client,
            TopicChange { history, max_unread_bytes, remove_groups, ..TopicChange::default() },
        );
        send(world, client, &chat(), 1);
        let beyond = world.send(client, &chat(), 10);
        assert_eq!(world.outcome(beyond).unwrap_err().code(), Code::LimitReached);
    });
}

/// A large message goes, and small ones stay. So the trim must free its true size, and not a share of all.
#[test]
fn trimmed_messages_count_towards_no_quota() {
    for (moves, fails_over) in [(false, false), (true, false), (false, true)] {
        play_with_trims(|world, client| {
            set_cold_after(world, client, A_YEAR);
            let (attach, hold) = world.attach(client, &feed("chat"), GROUP);
            world.outcome(attach).unwrap();
            let [large, _, last] = [25_000, 3_000, 3_000].map(|bytes| {
                let send = send_as(world, client, 1, &feed("chat"), bytes);
                let Ok(Reply::Sent(position)) = world.outcome(send) else { panic!("a send has failed") };
                position
            });
            world.committed(hold, last);
            if moves {
                set_cold_after(world, client, COLD_AFTER);
                await_cold(world, 3);
            }
            trim(world, client, &feed("chat"), large);
            if fails_over {
                world.kill(A);
            }
            world.run_for(seconds(20));
            let mut is_accepted_under = |quota| {
                let change = TopicChange { quota_stored_bytes: Some(quota), ..feeds() };
                assert_eq!(world.ask(client, Operation::SetTopic(change)), Ok(()));
                world.run_for(seconds(130));
                let send = send_as(world, client, 1, &feed("chat"), 10);
                world.outcome(send).is_ok()
            };
            assert_eq!([is_accepted_under(10_000), is_accepted_under(5_000)], [true, moves]);
        });
    }
}

#[test]
fn a_first_pack_whose_channels_have_gone_holds_up_no_erasure() {
    for delay in (1_000..2_400).step_by(100) {
        play_so_often(1, with_bucket, |world, client| {
            world.delay_bucket_once(Duration::from_millis(delay));
            converse(world, client, &chat(), 1);
            world.run_until("the pack is there", seconds(20), |world| world.packs() == 1);
            delete(world, client, &chat());
            world.erase(client);
        });
    }
}

#[test]
fn a_link_that_carries_one_extent_in_time_is_enough_to_reseal_many() {
    const EXTENT_BYTES: usize = 200;
    let setup = |seed| {
        let mut setup = with_bucket(seed);
        setup.config.extent_bytes = EXTENT_BYTES;
        setup
    };
    play_so_often(2, setup, |world, client| {
        let topic = TopicChange { add_groups: vec![GROUP.into()], ..feeds() };
        assert_eq!(world.ask(client, Operation::CreateTopic(topic)), Ok(()));
        world.write_old_packs();
        let firsts = Vec::from_iter((0..16).map(|number| {
            let subject = feed(&format!("c{number}"));
            let first = world.send(client, &subject, 30);
            let Ok(Reply::Sent(first)) = world.outcome(first) else { panic!("a send has failed") };
            converse(world, client, &subject, 1);
            (subject, first)
        }));
        await_cold(world, 32);
        set_cold_after(world, client, A_YEAR);
        world.limit_bucket_reads(EXTENT_BYTES as u32);
        world.upgrade_packs();
        world.run_for(seconds(40));
        firsts.iter().for_each(|(subject, first)| trim(world, client, subject, *first));
        world.erase(client);
    });
}

#[test]
fn many_trims_free_their_bytes_at_once() {
    play_so_often(
        1,
        |seed| Setup::plain(3, seed),
        |world, client| {
            let topic = TopicChange { add_groups: vec![GROUP.into()], ..feeds() };
            assert_eq!(world.ask(client, Operation::CreateTopic(topic)), Ok(()));
            let subjects = Vec::from_iter((0..400).map(|number| feed(&format!("c{number}"))));
            let firsts = Vec::from_iter(subjects.iter().map(|subject| {
                let [first, _] = [10_000, 10].map(|bytes| send_as(world, client, 1, subject, bytes));
                let Ok(Reply::Sent(first)) = world.outcome(first) else { panic!("a send has failed") };
                first
            }));
            for (subject, first) in subjects.iter().zip(firsts) {
                let effects =
                    Some(Effects { group: Some(Group::Commit(Empty {})), trim_through: Some(first) });
                let append = Box::new(Append { effects, ..Append::default() });
                world.call(client, subject, Some(&GROUP.into()), |it| Operation::Append(it, append));
            }
            world.run_for(seconds(2));
            let change = TopicChange { quota_stored_bytes: Some(1_000_000), ..feeds() };
            assert_eq!(world.ask(client, Operation::SetTopic(change)), Ok(()));
            world.run_for(seconds(3));
            let send = send_as(world, client, 1, &subjects[0], 10);
            world.outcome(send).unwrap();
        },
    );
}
