# A split beside a full disk stopped the upper half

**Found by** an independent test of splits: `a-split-beside-a-full-disk-stops-the-upper-half`.

**How it showed.** A full node missed a split, and another died. The lower half went on with a log-only replica. The upper half answered nothing, not even the deletes that would have made room.

**Cause.** Only a replica that had confirmed some entry could become log-only, and the child of a missed split has confirmed none.

**Fix.** A replica without a copy needs no such entry. A shard that already needs a full node for its majority is not split, since the absent voter has nothing of the child for a log to begin after.

**Test.** `log_only::both_halves_of_a_split_that_the_full_node_has_missed_go_on_and_no_further_split_is_taken`.

**Cost.** The child starts only when its parent has given up its copy, so it takes about 5 s longer to go on.
