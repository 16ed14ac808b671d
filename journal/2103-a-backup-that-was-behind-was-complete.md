# A backup that may be behind was complete

**How it showed.** An independent test of backups found it, with the case `a-backup-of-folders-is-complete-and-lacks-messages`. A backup that lacked 30 of 30 messages ended with 0, and a prune removed the good one.

**Cause.** `is_complete` ignored `may_be_behind`.

**Fix.** It counts, for the status, the list, `verify`, `prune` and `restore` alike.

**Cost.** A backup of one node's snapshot ends with 1, and needs `--accept-data-loss`.

**Test.** `backups::a_backup_takes_each_shard_s_newest_replica_and_says_when_it_may_be_behind`.
