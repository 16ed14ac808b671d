# A backup from the future stopped all pruning

**How it showed.** An independent test of buckets found it, with the case `a-backup-from-the-future-is-never-pruned`. Erased data stayed in the archive.

**Cause.** The command's clock dated a backup, and a prune kept all after a young one. The same date quieted the alert.

**Fix.** The median of the nodes' clocks dates an online backup. A prune takes no backup for younger than the next, or for older than its last entry.

**Cost.** None.

**Test.** `prune::tests::one_wrong_clock_neither_keeps_old_backups_nor_removes_young_ones`.
