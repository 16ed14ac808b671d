# A last backup without its records hid that folders were put back

**How it showed.** An independent test of the fix of 2138 found it, with the case `lost-records-hide-going-back`. A restore of the intact backup before had 0 of 8 channels that nobody had deleted.

**Cause.** A comparison that could not be made counted as one that had found nothing.

**Fix.** A comparison is inconclusive until it has been made. Without one, a shard stays on its parent's branch only if the cluster has that very backup's date.

**Cost.** Otherwise the backups before the damaged one stay `blocked` until its manifest is moved away.

**Test.** `lineages::going_back_is_not_hidden_by_a_last_backup_that_can_t_be_compared`.
