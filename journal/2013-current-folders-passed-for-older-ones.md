# Current folders passed for older ones

**Found by** `the_last_restore_wins_whether_its_backup_is_older_or_newer`, in one of two full runs of the tests.

**Cause.** The new refusal of older folders caused it. I inferred the steps from the code, and did not trace them. A backup of killed nodes includes entries that were never committed.
The cluster may drop those when it starts again, and an idle shard then has an earlier time than the backup.

**Fix.** Such a shard is not older if that backup had entries in doubt there, and another shard shows that the cluster has run since. A cluster that has written nothing at all since is still refused.

**Test.** `folders_that_have_run_on_and_dropped_a_backup_s_uncommitted_entries_are_not_older`.
