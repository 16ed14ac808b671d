# A log-only replica helped to commit a split

**Found by** seeds 2000007540094 and 6000007540094 ([2510](2510-fresh-seeds.md)).

**How it showed.** One node was down and a second was full. A shard split, the leader's disk was lost, and no node had the upper half.

**Cause.** Splits rest on the invariant that the majority which commits one has the child's data. A log-only replica confirmed the entry, and has no data.

**Fix.** A log-only replica takes no split that has yet to be committed. The split ends when that node has room for a copy, or the absent one returns.

**The other option,** of 2510, was to keep the log until the upper half is proven. The lower half would go on meanwhile. But a transfer, a new base for the log, a restart and the absent node's own transfer would each need a guard,
and the same kind of guard took three rounds of fixes for replicas with a copy. It was not built.

**Cost.** In that state the lower half now waits too, where only the upper did. Status names both nodes. I first wrote that the node must fail between the order and the entry, since no split is ordered in that state.
An independent test with real processes showed more: the order is also accepted if the node has frozen just before, and has not been missed yet. None of 10 deletes then passed until there was room or the node was back.

**Tests.** `a_half_that_was_split_off_beside_a_log_only_replica_outlives_the_leaders_disk` no longer waits for the split before it destroys the disk, and fails without the fix as it did before.
`a_split_that_needs_a_log_only_replica_says_why_it_waits_and_ends_with_room_or_the_absent_node` has the wait. Both seeds pass.
