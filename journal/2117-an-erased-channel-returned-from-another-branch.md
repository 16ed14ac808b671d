# An erased channel returned from a backup that a restore had passed over

**How it showed.** An independent test of backups found it, with the case `erased-channel-returns-from-a-passed-over-backup`. `cluster erase` had promised that no restore would bring it back.

**Cause.** Only clusters that were restored from a backup or a later one could speak of its channels.

**Fix.** The branches of 2104. The erasure then tries every backup with the restore's own selection, and names those that would bring back a channel which the cluster lacks. A plan from before an erasure is refused.

**Cost.** An erasure reads the records of backups on other branches.

**Test.** `lineages::an_erasure_covers_a_backup_that_a_restore_has_passed_over_or_names_it`.
