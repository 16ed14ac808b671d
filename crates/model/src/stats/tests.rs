//! The stats of one record, through changes that nothing writes.

use runnel_proto::Token;
use runnel_proto::wire::{Group, Topic};

use super::{Entry, EntryKind, Stats};
use crate::channel::{Eras, Record, Terms};
use crate::ids::GroupId;

#[test]
fn a_lease_that_outlasts_its_channel_is_counted_once_until_it_lapses() {
    let groups = vec![Group { id: 1, name: "g".into() }];
    let topic = Topic { idle: 5_000, groups, ..Topic::default() };
    let (mut eras, mut record) = (Eras::new(topic.clone(), 0), Record::default());
    let mut write = |now, change: &dyn Fn(&mut Record)| {
        eras.stats.pass(now);
        record.settle(&eras, now, |_| true);
        let before = record.stats_entry(&topic);
        change(&mut record);
        eras.stats.replace(before, record.stats_entry(&topic), now);
        [0, 10_000, 60_000].map(|later| (eras.stats.channels(now + later), eras.stats.deaths(now + later)))
    };
    let lease = |record: &mut Record| record.lease(GroupId(1), Token(1), 20_000, 1_000).unwrap();
    assert_eq!(write(1_000, &lease), [(1, 0), (1, 0), (0, 0)]);
    let create =
        |record: &mut Record| record.accept(&Terms::default(), &topic, (2_000, 2_000), &mut 0).unwrap();
    assert_eq!(write(2_000, &create), [(1, 0), (1, 1), (0, 1)]);
    let renew = |record: &mut Record| assert!(record.renew(GroupId(1), Token(1), 20_000, 0));
    assert_eq!(write(20_000, &renew), [(1, 1), (1, 1), (0, 1)]);
    assert_eq!(write(21_000, &|record| record.cursors[0].release()), [(0, 1); 3]);
}

const BACKLOG: u64 = 1 << 30;

/// The unread bytes of both halves after a split, of which the lower has just counted the one large backlog or not.
fn bytes_after_a_split(is_backlog_found: bool) -> u64 {
    let unread = |unread_bytes| Entry {
        kind: EntryKind::Unread,
        time: 1,
        unread_bytes,
        borrowed_bytes: 0,
        suspended_until: 0,
        leased_until: 0,
        is_parked: false,
        is_crash_looping: false,
    };
    let mut lower = Stats::default();
    for bytes in [0; 2_000].into_iter().chain([BACKLOG]) {
        lower.replace(None, Some(unread(bytes)), 1);
    }
    let upper = lower.halve(1, 1);
    if is_backlog_found {
        lower.find(BACKLOG);
        lower.replace(None, Some(unread(BACKLOG)), 1);
    }
    lower.usage(1).1 + upper.usage(1).1
}

#[test]
fn a_split_counts_no_backlog_twice() {
    assert_eq!(bytes_after_a_split(true), BACKLOG);
}

/// This bug is open, and is among the known issues.
#[test]
#[should_panic(expected = "the backlog is not counted")]
fn a_backlog_counts_from_the_moment_of_a_split() {
    assert_eq!(bytes_after_a_split(false), BACKLOG, "the backlog is not counted");
}
