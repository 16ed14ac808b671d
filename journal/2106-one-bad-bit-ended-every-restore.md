# One bad bit ended every restore

**How it showed.** An independent test of backups found it, with the case `one-bad-bit-ends-every-restore`. Three later backups were complete, and none restored any of 203 channels.

**Cause.** A backup checked only the sizes of shared files, and a restore ended at the first bad extent.

**Fix.** A backup opens every extent that it shares, and copies a bad one afresh. With `--accept-data-loss` a bad extent becomes tombstones. Bad blocks are fixed in the plan, so that all replicas leave out the same channels.

**Cost.** An incremental backup reads all that it shares, and the nodes keep their checkpoints meanwhile. For 7 GB, a backup with nothing new had taken 0.35 s, and `verify` 2.1 s. The new time has not been measured. Checking a part each time would be cheaper, but status 0 would then not mean that the backup restores.

**Test.** `damaged_archives::a_backup_shares_no_damaged_extent_although_nobody_has_verified_it` and `damage_costs_a_restore_only_the_messages_and_records_that_it_touches`.
