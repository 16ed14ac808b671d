# 4510. A quiet shard's backup revived channels that had expired

**Found by** an independent test. A channel had expired 12 s before `cluster erase --archive` named it. The erasure's own backup had it, and a restore served its message.

**Cause.** Expiry goes by the log's time, and a quiet shard logs the time ever more seldom, up to once an hour. A backup took the state as of the last entry, and a restore counts its gap from there.

**Fix.** Whatever shows a shard's state first logs the time. A leader counts as prepared for a backup only once it has applied an entry that it proposed after the request.

**Cost.** One more entry in each shard for each backup.

**Tests.** `a_quiet_shard_logs_the_time_before_it_counts_as_prepared`, `a_quiet_shard_s_backup_lacks_what_has_expired_since_its_last_entry`, and the case `a-quiet-shard-s-backup-revives-an-erased-channel`.

**Left.** A backup of stopped folders is as of each shard's last entry.
