# An erasure passed over the first backup

**How it showed.** An independent test of the operator's tools found it, with the case `an-erase-passes-a-first-backup`. A plain `cluster erase` waited for that backup, and ended with 0. A restore had the deleted channel.

**Cause.** The command asked whether the cluster has backups only at its start.

**Fix.** It asks again at its end. No node erases while it keeps a backup's cut, and the backup is noted before it lets go of that.
Noting the backup before its cut would have made a cluster ask for an archive after a first backup that never wrote one.

**Cost.** One call.

**Test.** `restores::an_erasure_that_has_waited_for_the_first_backup_asks_for_its_archive`.
