# A leader whose disk hung found no successor beside a slow disk

**How it showed.** The checker of the promises found it in [the ninth check](1100-the-ninth-check.md). Each sync of one node took a second, and then those of another hung. The hung node's shards stopped for the whole hang,
in six of six faults. An earlier build did the same. Without the slow disk they served after 0.6 s.

**Cause.** The two followers went on committing, but the leader could read no backlog from its disk. It handed over only to a node that was not reluctant and that kept up. The slow node was neither. Nor was the third,
because one of its witnesses hung and the other was slow. The leader kept beating, so nobody stood for election.

**Fix.** A node that is reluctant only for slow syncs or witnesses now tells its peers how long its longest recent sync took. Once one sync of a leader has taken 1.5 s, it hands over if a majority has quicker
disks, to the voter with the quickest. That one must be four times quicker, so a shard does not go round among slow disks. [1131](1131-a-needless-handover-between-slow-disks.md) has narrowed that.

| What was tried | Longest wait in the simulator |
|---|---|
| Hand over to any voter, once the followers have committed an entry within the leader's one sync | Over 10 s. The hung node granted the third a pre-vote, and that split the successor's vote. |
| A node whose disk hangs grants no pre-vote during an election | About 10 s |
| The successor campaigns without first confirming its last entries, so that those and its vote share a sync | 9.1 s. With real processes 10.5 s, since the evidence came late and the slow node was chosen. |
| Choose by the reported times of syncs, and not by commits | 8.4 s. With real processes 7.9 to 9.0 s in nine faults, at a load of 200 on 32 cores. |

**Cost.** Beats have one more field, which is safe to ignore. A leader with one sync of 1.5 s may now hand over beside a slow disk, and its shards then wait for up to 7 s.

**What is left.** The handover is a failover, whose steps take [two syncs each](590-a-slow-disk-and-a-death-under-load.md). So it takes over 10 s if the slow disk's syncs take well over a second. By the same count it does if both other disks
take a second, since the leader then waits for 4 s first.

**Tests.** `a_leader_whose_disk_hangs_hands_over_beside_a_slow_disk` and `a_shard_does_not_go_round_among_disks_that_are_all_very_slow`, in [`slow_disks.rs`](../crates/sim/tests/simulation/slow_disks.rs). The case is `slow-disk-and-a-hung-disk-under-load`.
