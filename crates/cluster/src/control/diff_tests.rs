//! Whatever the control group does, its differences lead to its descriptions.

use proptest::prelude::*;
use runnel_proto::wire::TopicChange;
use runnel_proto::wire::admin::Kind;

use super::tests::{founded, news};
use super::*;

fn named(number: u32) -> TopicChange {
    TopicChange { name: format!("tenant-{number}"), ..TopicChange::default() }
}

fn log(cluster: &mut Cluster, kind: Kind) -> Result<(), Code> {
    apply(cluster, &encode(&Admin { kind: Some(kind) }, |_| None)).map(drop).map_err(|error| error.code())
}

/// Takes one of many kinds of step, which may be refused.
fn step(cluster: &mut Cluster, kind: u8, number: u32) {
    let call = match kind {
        0..4 => Kind::CreateTopic(named(number)),
        4 => Kind::SetTopic(TopicChange { max_attempts: Some(number % 2), ..named(number / 2) }),
        5 | 6 => Kind::DeleteTopic(named(number).name),
        7 => Kind::DrainNode(number / 4),
        8 => Kind::RemoveNode(number / 4),
        9 => Kind::SplitShard(number),
        _ => {
            let applicants =
                (kind == 10).then(|| (format!("new:{number}"), String::new())).into_iter().collect();
            *cluster = review(cluster, &News { applicants, ..news(cluster, &[]) }).unwrap_or(cluster.clone());
            return;
        }
    };
    _ = log(cluster, call);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn a_difference_turns_its_base_and_every_later_version_into_the_newest(
        steps in prop::collection::vec((0..14u8, 0..16u32), 0..200),
    ) {
        let mut cluster = found(1, founded(&[""; 3]).members, 4);
        let mut history = vec![cluster.clone()];
        for (kind, number) in steps {
            step(&mut cluster, kind, number);
            let recent = &history[history.len().saturating_sub(1 + 4 * number as usize)..];
            let diff = cluster.diff_since(recent[0].version).unwrap();
            for mut earlier in recent.iter().cloned() {
                earlier.apply(&diff);
                prop_assert_eq!(&earlier, &cluster);
            }
            for name in (0..16).map(|number| named(number).name) {
                prop_assert_eq!(cluster.topic(name.as_bytes()), cluster.topics.iter().find(|it| it.name == name));
            }
            history.push(cluster.clone());
        }
    }
}

#[test]
fn one_change_among_the_most_topics_makes_a_small_difference() {
    let mut cluster = founded(&[""; 3]);
    (2..10_000).for_each(|number| log(&mut cluster, Kind::CreateTopic(named(number))).unwrap());
    assert_eq!(log(&mut cluster, Kind::CreateTopic(named(0))), Err(Code::LimitReached));
    log(&mut cluster, Kind::SetTopic(TopicChange { max_attempts: Some(3), ..named(77) })).unwrap();
    assert!(cluster.diff_since(cluster.version - 1).unwrap().encoded_len() < 128);
}

#[test]
fn whoever_has_missed_very_many_deletions_gets_no_difference() {
    let mut cluster = founded(&[""]);
    (0..300).for_each(|number| log(&mut cluster, Kind::CreateTopic(named(number))).unwrap());
    let before = cluster.version;
    (0..300).for_each(|number| log(&mut cluster, Kind::DeleteTopic(named(number).name)).unwrap());
    assert_eq!(cluster.diff_since(before + 43), None);
    assert_eq!(cluster.diff_since(before + 44).unwrap().changed.unwrap().removals.len(), 256);
}

#[test]
fn a_member_s_removal_outlasts_very_many_deletions_also_in_a_copy_that_follows_by_differences() {
    let mut cluster = founded(&[""; 4]);
    let before = cluster.clone();
    cluster.begin_version();
    cluster.members.pop();
    cluster.stamp_placement(&before);
    let mut copy = cluster.clone();
    for number in 0..300 {
        log(&mut cluster, Kind::CreateTopic(named(number))).unwrap();
        log(&mut cluster, Kind::DeleteTopic(named(number).name)).unwrap();
        assert!(copy.apply(&cluster.diff_since(copy.version).unwrap()));
    }
    assert!(cluster.removal_of(NodeId(4)).is_some());
    assert_eq!(copy, cluster);
}

#[test]
fn a_description_without_stamps_gives_no_difference_from_its_past() {
    let mut stamped = founded(&[""]);
    log(&mut stamped, Kind::CreateTopic(named(1))).unwrap();
    let mut unstamped = Cluster { diffs_from: 0, ..stamped.clone() };
    unstamped.topics[2].changed_version = 0;
    log(&mut stamped, Kind::CreateTopic(named(2))).unwrap();
    assert!(unstamped.apply(&stamped.diff_since(2).unwrap()));
    assert_eq!((unstamped.diff_since(1), unstamped.diff_since(2).is_some()), (None, true));
}

#[test]
fn an_entry_of_format_5_is_judged_by_the_limit_of_its_time() {
    let mut cluster = founded(&[""]);
    let entry = |number| Admin { kind: Some(Kind::CreateTopic(named(number))) }.encode_to_vec();
    assert_eq!((0..300).filter(|&number| apply(&mut cluster, &entry(number)).is_ok()).count(), 254);
}
