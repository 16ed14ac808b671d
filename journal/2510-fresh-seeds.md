# What 18,400 fresh seeds showed

At `eba81fa4`, 200 seeds of each of 23 families ran plain, with splits, with a bucket and with both. Thirteen failed.

| Seeds | Cause | State |
|---|---|---|
| 2000023540137 | [A torn carry](2507-a-torn-carry-discarded-a-sound-disk.md) | Fixed |
| 6000026540042 | [A split waited for its child](2508-a-split-waited-for-its-own-child.md) | Fixed |
| 2000020540040 | [A removed replica kept its vote](2509-a-removed-replica-kept-its-vote-from-the-child.md) | Fixed |
| 2000015540048 | A restart recovered a split entry that a later leader had replaced. The audit took it for the real one, and gave the child its parent's later changes of members. | The audit now goes by the latest term. |
| 4000031540030 | A deposed leader's late fetch met a prune, and its own older checkpoint still named the pack. It answers no client. | The simulator now asserts that unless the shard has another leader. |
| 2000007540094, 6000007540094 | See below. Only the first was traced. | Open |
| 6000012540014 | [A due split kept a hung leader](2606-a-due-split-kept-a-hung-leader.md) | Fixed |
| 22540045, 4000022540045, 6000022540045 | Status did not name a shard that did not serve, or its cause. | [Open](2604-waits-that-are-still-open.md) |
| 6000013540075 | A damaged message was not repaired while a node was down. | Not traced |
| 23540117 | A suspension was 402 ms late on a single node whose only clock leapt during a pause. The documents allow that, and the judge does not. | Unchanged |

## A half with one copy

One node was down, and a second had discarded its copy for lack of room. Its log and the absent node's copy together had everything. It helped to commit a split, and then took a transfer of the lower half, which ended that log.
The leader's disk was lost before the upper half had been copied, so no node had that half. Only the absent node's copy from before the split remained.

No fix was tried. A log-only replica should keep its log until the upper half is proven, as one with a copy does ([2040](2040-a-copy-was-discarded-for-room.md)).
`a_half_that_was_split_off_beside_a_log_only_replica_outlives_the_leaders_disk` is expected to fail.
