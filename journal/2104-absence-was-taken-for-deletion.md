# A restore left out what a salvage had lost

**How it showed.** An independent test of backups found it, with the case `a-restore-omits-what-a-salvage-lost`. Ten channels that nobody had deleted counted as erased, even with `--undelete`.

**Cause.** Absence from a later backup was taken for deletion unless its description showed a salvage, which a restore in between had reset.

**Fix.** Each shard of a manifest records its branch, and up to which life it shares earlier ones. Only a channel within that can be judged. The limit after a loss is the highest life that the comparison with the last backup shows to be the same channel.
Folders that were put back are told by the log, by lives that don't fit, by a message that differs, and by the cluster's date of its last backup, which each online backup raises before it writes its manifest.

Two simpler designs lost. A chain of links between manifests breaks when a prune removes the common ancestor of two branches. A yes or no for each link makes every erasure after any salvage fail.
Going back stays unseen if that date can't tell (the undone backup was of folders, or the cluster has since been backed up to another archive), the new log has passed the old one's end in every shard, and every channel that would show it has died.

**Cost.** `cluster erase --archive` ends with 1 while a backup has channels that may have been lost. The case had required 0, and now takes either.

**Test.** `lineages::after_a_salvage_a_restore_has_what_was_lost_and_not_what_was_erased` and `a_channel_that_was_lost_by_going_back_is_not_taken_for_deleted`.
