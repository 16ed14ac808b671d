# A removed replica kept its vote from its shard's child

**Found by** seed 2000020540040 at `eba81fa4`.

**How it showed.** With one node dead, two shards had no leader, although two of their three voters' nodes were up.

**Cause.** A node missed a split, and the lower half removed it meanwhile. The dead node kept that move from ending, so the description still listed it, and it waited for the split's entry. No leader sends to a removed replica, so it never gave the child its vote.

**Fix.** A leaving replica with no split in its log passes its id on at once. It was not in the majority that committed the split, so two others have the child's data.

**Not fixed.** One that has the entry, and does not know of its commit, still waits for the move to end. It may be one of only two with the data, and to pass its id on would give that up. No seed has shown this.

**Test.** `a_replica_that_was_removed_from_the_lower_half_votes_in_the_upper`.
