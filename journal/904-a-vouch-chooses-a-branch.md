# A newer backup lost to the machine that missed its restore

**How it showed.** A tester of forked histories found it ([877](877-a-newer-backup-after-a-restore.md)). In `newer-backup-after-a-restore`, both restored nodes stopped as `undone` when the missing machine returned.

**Cause.** A newer backup goes on from the branch that the first restore had undone. It uses no run's number twice and needs no salvage, so nothing marked it as the operator's last choice.

**Fix.** A run notes whether an operator vouched for its disk. That counts as a choice of its branch, if another copy of the same disk has served in the other branch since the fork.
Three nodes of which one is missing need that vouch. A vouch for a machine that has merely missed a restore chooses nothing, since its disk has served in one branch only.

To let the latest run of such a disk decide, without a vouch, was rejected. Old machines whose power returns, and that reach only each other for a while, would then stop the nodes that have replaced them.

**What is left.** Five nodes or more restore a newer backup without a vouch, and then look just like those old machines. One machine that missed that restore stops nobody, and is ignored.
Two stop the restored nodes, whose data is kept. [1034](1034-a-newer-backup-without-a-vouch.md) shows that no rule can tell the two apart.
`forks::tests::two_machines_that_missed_a_newer_backup_do_not_stop_five_nodes_that_needed_no_vouch` is expected to fail.

**Corrected since,** by [1034](1034-a-newer-backup-without-a-vouch.md). Three nodes can do without a vouch too, and one machine did stop them if the first restore was of a snapshot.

**Cost.** A run has one more field. An operator who vouches for replaced machines, and lets them serve, undoes the restore that replaced them.

**Test.** `history::tests::a_vouch_for_a_newer_backup_undoes_the_restore_before_it_and_one_for_a_missing_machine_does_not`, with the mutant `restore-of-a-newer-backup-is-undone`.
