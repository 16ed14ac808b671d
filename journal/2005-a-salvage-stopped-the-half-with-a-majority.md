# A salvage stopped the half that had its majority

**Found by** an independent test of the operator's tools: `a-salvage-stops-the-half-that-kept-its-majority`.

**How it showed.** The command ended with 1, and the upper half had no leader.

**Cause.** A replica that had missed the split counted as a vote of the child. But its own shard was salvaged, and a repeated split passes no vote on.

**Fix.** The command looks for lost shards until it finds no more, and counts no vote of a replica that one of those salvages takes.

**Test.** `a_replica_that_missed_a_split_votes_in_neither_half_once_one_goes_on_from_it`.
