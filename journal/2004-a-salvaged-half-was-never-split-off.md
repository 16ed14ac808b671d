# A salvaged half was never split off

**Found by** an independent test of the operator's tools: `a-salvaged-half-is-never-split-off`.

**How it showed.** The upper half was salvaged from a replica that had missed the split, while the lower kept a majority with that replica. Neither served again.

**Cause.** The child waited for a split that the parent's log no longer had, and the parent refused the transfer that would have dropped the child's last copy.

**Fix.** The replica becomes the child's, as in [2003](2003-a-survivor-deleted-the-last-copy-of-a-half.md). So it no longer counts as the parent's vote, and a parent that needs it is salvaged
from its own best copy. That loses nothing, since the best log of a majority has all that was committed. It does end the parent's holds.

**Tests.** `a_replica_that_missed_a_split_votes_in_neither_half_once_one_goes_on_from_it`, and `salvaged_splits.rs`.
