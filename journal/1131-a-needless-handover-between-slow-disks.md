# Slow disks, which used to serve, stopped shards for 15 s and more

**How it showed.** Three testers of [1101](1101-a-hung-disk-beside-a-slow-one.md) found these regressions before they were released. `needless-handover-between-slow-disks` and `needless-handover-from-a-hung-disk` show them.

| Syncs of the leader and the others | Longest wait before 1101 | With 1101 | Now |
|---|---|---|---|
| 2 s, 1.5 s, quick | 3 s | 15 s | 3 s |
| 4.5 s, 0.9 s, 0.9 s | 3 s | over 29 s | 3 s |
| 2 s, 0.3 s, 1.15 s | 2 s | 14 s, after a first fix | 2 s |
| A hang, 2 s, quick | 4 s | 40 s | 4 s |

**Cause.** One sync of 1.5 s passed for a hang, and the other disks only had to be quicker than that. The failover then needed a slow disk, although no call needed the leader's.

**Fix.** Such a handover is begun only if it has a chance to end in 10 s. The successor's syncs must take at most 250 ms, and a majority's at most 1.2 s. Those become 500 ms and 1.4 s once reads or writes pile up for the leader's disk.

**What is left.** Beside slower disks a hung leader keeps its shards, as it did before 1101, and calls that need its disk wait (`one-read-beside-a-hung-disk`, which is expected to fail; it now judges the reads too).
Beside syncs of a second the handover takes 8 to 9 s. On a busy machine it has taken 10 to 12 s in about one fault of three, in part because a single longer sync is remembered for up to 10 s (`one-longer-sync-before-a-hang`).
Once calls wait for the leader's disk, a handover beside slower disks can take 16 s, and status may not name those shards meanwhile.
A leader with syncs of 1.7 s also hands over there, where sends used to wait for 2 s. To wait for a blocked call first made a real hang take over 10 s. The old bug stopped shards for as long as a disk hung, so the fix stays.

**Tests.**

| Test | Mutant |
|---|---|
| `a_slow_leader_keeps_its_shard_if_a_failover_would_need_a_disk_that_is_nearly_as_slow` | `handover-between-two-slow-disks` |
| `a_leader_whose_hung_disk_holds_nothing_up_begins_no_very_slow_failover` | `handover-although-nothing-is-held-up` |
| `a_very_slow_leader_does_not_hand_over_to_a_slow_disk` | `handover-to-a-slow-disk` |
