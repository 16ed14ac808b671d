# A backup of folders revived expired channels

**Found by** an independent test, `a-backup-of-folders-revives-an-expired-channel`. It is what [4510](4510-a-backup-revived-expired-channels.md) had left.

**Cause.** A stopped folder's shard was as of its last entry, which in a quiet shard is up to an hour old.

**Fix.** Each node saves its clock at least every 5 s. The backup moves a shard on to the last such time that most of its voters have reached, as a start after a reboot does.
The latest time of any one folder would not do: a node that was cut off has gone on saving its clock, and lacks the entries that kept a channel alive. For that reason a shard that may be behind stays at its last entry.
The manifest keeps the time of the last entry, since backups are ordered by it, and a later backup of fewer folders would otherwise look older.

**Cost.** None that was measured. What has expired in the last 5 s before the stop can still be in the backup.

**Tests.** `a_backup_of_folders_lacks_what_has_expired_since_a_quiet_shard_s_last_entry` and `a_shard_s_time_passes_only_as_far_as_most_of_its_voters_have_run`.
