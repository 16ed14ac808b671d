//! Drawn simulations. Look into a failure with `cargo run --release -p runnel-sim --example run -- --seeds N`.

use std::time::Duration;

use runnel_sim::{
    AIMED_DAMAGE, Allowance, CHANGING, COLD, CROWDED, CROWDED_STORMS, DAMAGED_AGAIN, DAMAGING, DRIFTING,
    EFFECTS, ERASING, GRAY, LAST_COPIES, LASTING, LEAPING, LEAPS_AND_RESTARTS, LOW_LIMITS, MANY_BAD_DISKS,
    MORE_LASTING, ONE_WORKER, OVERLAPPING, PEAKING, POOLED, RESTORING, SECOND_FAULTS, SLOW_LINKS, SPLITTING,
    STRAINED, STREAMING, TAILING, UNREACHABLE, UPGRADING, simulate, simulate_all, simulate_lasting,
};

/// Each of these once failed, but takes another course now and no longer meets its bug. Journal entry 188 names the
/// mutant that guards each of those bugs. Do not add to this list: write a script and a mutant instead.
const ONCE_FAILED: &[u64] = &[
    17, 84, 95, 274, 317, 443, 25_841, 46_764, 82_777, 107_168, 132_740, 177_709, 219_064, 1_062_575,
    1_086_802, 2_000_530, 2_019_936,
];

/// The round trips of this seed take 1,175 ms, which is beyond the guarantees' assumption about clocks.
const VERY_SLOW_LINKS: u64 = LASTING + 53;

#[test]
fn a_seed_with_very_slow_links_keeps_every_promise_with_times_that_are_right_to_a_round_trip() {
    simulate_lasting(VERY_SLOW_LINKS, Some(Allowance::TimeError(Duration::from_millis(1_175))));
}

/// This seed stamps a message while its leader's round trips take 1,360 ms. Journal 1880 has the trace.
const STAMPS_OVER_SLOW_LINKS: u64 = LASTING + 9;

#[test]
fn a_seed_that_stamps_a_message_over_very_slow_links_keeps_every_promise() {
    simulate_lasting(STAMPS_OVER_SLOW_LINKS, None);
}

#[test]
fn a_seed_that_stamps_a_message_over_slow_links_keeps_every_promise_with_round_trips_under_600_ms() {
    simulate_lasting(STAMPS_OVER_SLOW_LINKS, Some(Allowance::DelaysUpTo(Duration::from_millis(290))));
}

/// Journal 1201 has the stories of these seeds.
#[test]
fn nodes_lose_nothing_although_one_witness_is_away_and_another_is_empty_or_has_just_returned() {
    simulate(ONE_WORKER + 22_362_110);
    simulate(22_362_110);
    simulate_lasting(ONE_WORKER + 22_365_037, Some(Allowance::UnansweredExcuses));
    simulate_lasting(22_365_037, Some(Allowance::UnansweredExcuses));
}

#[test]
fn drawn_seeds_keep_every_promise_and_reach_every_rare_branch() {
    let campaign = simulate_all(&[
        0..2_000,
        CHANGING..CHANGING + 200,
        POOLED..POOLED + 400,
        RESTORING..RESTORING + 60,
        STREAMING..STREAMING + 300,
        EFFECTS..EFFECTS + 100,
        CROWDED..CROWDED + 60,
        UNREACHABLE..UNREACHABLE + 150,
        SECOND_FAULTS..SECOND_FAULTS + 80,
        DAMAGING..DAMAGING + 200,
        ERASING..ERASING + 40,
        SPLITTING..SPLITTING + 4,
        COLD..COLD + 20,
        LASTING..STAMPS_OVER_SLOW_LINKS,
        STAMPS_OVER_SLOW_LINKS + 1..VERY_SLOW_LINKS,
        VERY_SLOW_LINKS + 1..LASTING + 60,
    ]);
    assert!(campaign.failures.is_empty(), "{:#?}", campaign.failures);
    assert_eq!(campaign.coverage.missed(), [""; 0], "\n{}", campaign.coverage);
    for branch in ["broker: rows", "simulator: checkpoints_compared"] {
        assert!(campaign.coverage.count(branch) > 0, "{branch}");
    }
}

#[test]
fn seeds_that_erase_during_their_faults_lose_nothing_and_leave_nothing() {
    let campaign = simulate_all(std::slice::from_ref(&(ERASING + 40..ERASING + 300)));
    assert!(campaign.failures.is_empty(), "{:#?}", campaign.failures);
}

#[test]
fn seeds_that_split_shards_keep_every_promise_whichever_step_a_fault_comes_at() {
    let families = [
        (4, 100),
        (CHANGING, 24),
        (POOLED, 24),
        (STREAMING, 24),
        (DAMAGING, 16),
        (DAMAGING + 179_118, 1),
        (ERASING, 12),
        (LOW_LIMITS, 8),
    ];
    let campaign = simulate_all(&families.map(|(first, count)| SPLITTING + first..SPLITTING + first + count));
    assert!(campaign.failures.is_empty(), "{:#?}", campaign.failures);
    for step in ["Described", "Logged", "Applied", "Saved", "Started"] {
        for blow in ["Kill", "CutPower", "Isolate"] {
            assert!(campaign.coverage.count(&format!("split: {blow} when {step}")) > 0);
        }
    }
}

#[test]
fn seeds_with_a_bucket_that_fails_and_is_pruned_keep_every_promise() {
    let families = [
        (20, 80),
        (CHANGING, 24),
        (POOLED, 16),
        (STREAMING, 24),
        (DAMAGING, 16),
        (ERASING, 12),
        (SPLITTING, 24),
        (SPLITTING + CHANGING, 12),
    ];
    let campaign = simulate_all(&families.map(|(first, count)| COLD + first..COLD + first + count));
    assert!(campaign.failures.is_empty(), "{:#?}", campaign.failures);
}

#[test]
fn small_disks_lasting_faults_and_leaps_go_with_splits_and_a_bucket() {
    for family in [CROWDED, SECOND_FAULTS, CROWDED_STORMS, LASTING, MORE_LASTING, LEAPS_AND_RESTARTS] {
        let first = COLD + SPLITTING + family;
        let campaign = simulate_all(std::slice::from_ref(&(first..first + 4)));
        assert!(campaign.failures.is_empty(), "{:#?}", campaign.failures);
        assert!(campaign.coverage.count("broker: splits") > 0, "{family}");
        assert!(campaign.coverage.count("broker: cold_messages") > 0, "{family}");
    }
}

#[test]
fn seeds_with_two_releases_keep_every_promise_and_end_their_upgrade() {
    let families = [(0, 80), (CHANGING, 32), (STREAMING, 16), (DAMAGING, 16), (COLD + SPLITTING, 16)];
    let campaign = simulate_all(&families.map(|(first, count)| UPGRADING + first..UPGRADING + first + count));
    assert!(campaign.failures.is_empty(), "{:#?}", campaign.failures);
    for branch in ["upgrade: finalized in a storm", "upgrade: an old node stops", "store: blocks_written"] {
        assert!(campaign.coverage.count(branch) > 0, "{branch}");
    }
}

/// The first seed of each family, and of each thing that can be added to one.
const FAMILIES: [u64; 28] = [
    0,
    CHANGING,
    POOLED,
    RESTORING,
    STREAMING,
    CROWDED,
    SECOND_FAULTS,
    SLOW_LINKS,
    LEAPING,
    LASTING,
    DAMAGING,
    LAST_COPIES,
    UNREACHABLE,
    DRIFTING,
    OVERLAPPING,
    CROWDED_STORMS,
    MORE_LASTING,
    LEAPS_AND_RESTARTS,
    DAMAGED_AGAIN,
    MANY_BAD_DISKS,
    LOW_LIMITS,
    AIMED_DAMAGE,
    ERASING,
    GRAY,
    EFFECTS,
    SPLITTING,
    COLD,
    UPGRADING,
];

/// This seed has round trips of 796 ms, while one clock is 3,924 ms ahead.
#[test]
fn a_read_since_a_time_begins_at_most_a_round_trip_early_beside_one_wrong_clock() {
    simulate(MORE_LASTING + 1);
}

#[test]
fn nodes_that_work_as_at_a_peak_keep_every_promise_in_every_family_of_faults() {
    let firsts = FAMILIES.into_iter().chain([SPLITTING, COLD, UPGRADING]);
    let campaign = simulate_all(&Vec::from_iter(firsts.map(|first| PEAKING + first..PEAKING + first + 4)));
    assert!(campaign.failures.is_empty(), "{:#?}", campaign.failures);
}

#[test]
fn tails_keep_every_promise_in_every_family_of_faults() {
    let crossed =
        [0, SPLITTING, COLD, COLD + SPLITTING, UPGRADING].map(|cross| (cross + STREAMING + 100, 16));
    let all = FAMILIES.map(|family| (family, 6)).into_iter().chain(crossed);
    let seeds = all.flat_map(|(first, count)| TAILING + first..TAILING + first + count);
    let seeds = seeds.map(|seed| seed..seed + 1);
    let campaign = simulate_all(&Vec::from_iter(seeds));
    assert!(campaign.failures.is_empty(), "{:#?}", campaign.failures);
    for branch in ["tail: pushed to", "tail: goes on with another call", "tail: page in the history"] {
        assert!(campaign.coverage.count(branch) > 0, "{branch}");
    }
}

#[test]
fn seeds_of_every_family_keep_every_promise_while_background_work_yields() {
    let campaign = simulate_all(&FAMILIES.map(|first| STRAINED + first..STRAINED + first + 6));
    assert!(campaign.failures.is_empty(), "{:#?}", campaign.failures);
    for task in ["Checkpoint", "Merge", "Tidying", "Export", "Replay"] {
        assert!(campaign.coverage.count(&format!("budget: rests of {task}")) > 0, "{task}");
    }
}

#[test]
fn status_names_a_new_half_whose_followers_have_no_room() {
    simulate(COLD + SPLITTING + CROWDED + 430_128);
}

#[test]
fn seeds_with_slow_links_keep_every_promise() {
    let campaign = simulate_all(std::slice::from_ref(&(SLOW_LINKS..SLOW_LINKS + 200)));
    assert!(campaign.failures.is_empty(), "{:#?}", campaign.failures);
}

#[test]
fn seeds_with_overlapping_faults_keep_every_promise() {
    let campaign = simulate_all(&[
        OVERLAPPING..OVERLAPPING + 24,
        CROWDED_STORMS..CROWDED_STORMS + 12,
        MORE_LASTING..MORE_LASTING + 8,
        LEAPS_AND_RESTARTS..LEAPS_AND_RESTARTS + 24,
        DAMAGED_AGAIN..DAMAGED_AGAIN + 24,
        MANY_BAD_DISKS..MANY_BAD_DISKS + 24,
        LOW_LIMITS..LOW_LIMITS + 48,
    ]);
    assert!(campaign.failures.is_empty(), "{:#?}", campaign.failures);
}

#[test]
fn seeds_with_damage_at_headers_and_at_the_end_of_the_log_keep_every_promise() {
    let campaign = simulate_all(std::slice::from_ref(&(AIMED_DAMAGE..AIMED_DAMAGE + 60)));
    assert!(campaign.failures.is_empty(), "{:#?}", campaign.failures);
}

#[test]
fn seeds_whose_damaged_nodes_keep_their_last_copies_keep_every_promise() {
    let campaign = simulate_all(std::slice::from_ref(&(LAST_COPIES..LAST_COPIES + 60)));
    assert!(campaign.failures.is_empty(), "{:#?}", campaign.failures);
    assert!(campaign.coverage.count("life cycle: last copies are kept") > 0);
}

#[test]
fn seeds_that_once_failed_pass() {
    ONCE_FAILED.iter().for_each(|&seed| drop(simulate(seed)));
}

#[test]
fn a_seed_replays_identically_and_no_other_does() {
    let on_a_new_thread = |seed| std::thread::spawn(move || simulate(seed)).join().unwrap();
    for seed in
        (0..25).chain(CHANGING..CHANGING + 5).chain(POOLED..POOLED + 8).chain(STREAMING..STREAMING + 6)
    {
        let first = simulate(seed);
        assert!(first == on_a_new_thread(seed), "seed {seed} went two ways");
        assert_ne!(first.digest, simulate(seed + 1).digest);
    }
}

/// An empty node waits for a leader, and then loses so many witnesses that it could not make its first write (journal 4220).
#[test]
fn status_may_blame_the_witnesses_of_an_empty_node_that_has_yet_to_write() {
    simulate(COLD + SPLITTING + LASTING + 423_031);
}

/// The probes' own log would use up a node's spare room before a checkpoint is due by its age or its size (journal 4220).
#[test]
fn a_short_disk_reclaims_its_garbage_before_it_refuses_sends() {
    simulate(TAILING + CROWDED + 423_024);
}

/// A leader whose disk hangs stays beside a slow follower, and only its backlogs wait.
#[test]
fn status_may_say_that_a_shard_does_not_deliver_while_only_its_backlogs_wait() {
    simulate(TAILING + STRAINED + SPLITTING + MORE_LASTING + 460_085);
}

/// The leader's disk hangs in a lookup that only a query waits for, while the other two nodes are slow.
#[test]
fn status_names_a_shard_with_two_slow_nodes_and_a_hung_disk() {
    simulate(TAILING + STRAINED + SPLITTING + MORE_LASTING + 960_220);
}

/// This tail takes 5 s over 200 pages from the bucket, and so each page is due only after the one before it.
#[test]
fn a_tail_that_is_catching_up_does_not_pass_for_one_that_was_not_woken() {
    simulate(TAILING + UPGRADING + COLD + ONE_WORKER + DAMAGED_AGAIN + 460_164);
}

/// Each of the hold's windows takes a read of one or two messages.
#[test]
fn a_hold_with_a_tiny_window_catches_up_in_time_while_shards_move() {
    simulate(TAILING + STRAINED + UPGRADING + SPLITTING + ONE_WORKER + CROWDED_STORMS + 460_314);
}

/// Only small probes are written, and each takes whole sectors.
#[test]
fn a_quiet_log_on_a_small_disk_is_reclaimed_before_a_send_is_refused() {
    simulate(PEAKING + TAILING + UPGRADING + CROWDED + 460_432);
}

/// The first transfer does not fit on the emptied disk, and the shard then shrinks.
#[test]
fn an_emptied_small_disk_takes_its_shard_again() {
    simulate(TAILING + COLD + ONE_WORKER + CROWDED + 470_163);
}

/// The client reaches only a node that is cut off, and another node joins.
#[test]
fn a_node_whose_address_a_client_cannot_know_is_no_relay_for_it() {
    simulate(TAILING + UPGRADING + COLD + SPLITTING + MORE_LASTING + 470_356);
}

/// Six of nine nodes with small disks are drained, and one of those dies.
#[test]
fn moves_off_six_draining_nodes_with_small_disks_end() {
    simulate(PEAKING + STRAINED + COLD + CROWDED_STORMS + 460_484);
}
