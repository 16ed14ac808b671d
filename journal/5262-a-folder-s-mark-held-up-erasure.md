# 5262. A folder's mark held up erasure during an upgrade

**Found by** an independent test, as `an-erase-hangs-in-an-upgrade-after-a-backup-of-folders`. Even with `--ignore-backups` the command waited for its whole timeout, and said that a node had not begun.

**Cause.** In [4932](4932-an-erasure-passed-over-backups-of-folders.md), a node with a marked folder understated what it had erased until the control group had noted the backup. A leader of `38686322` never does.

**Fix.** The node reports what it has erased, and its status says that its folder is marked. The command looks for that in the survey in which every node has finished. So nothing waits, and a bare erasure is refused whoever leads.

**Tests.** That case, which needs the earlier build, and `one_folder_that_was_backed_up_has_every_later_erasure_ask_for_the_archive`.
