# Snapshots of different moments made a complete backup

**How it showed.** An independent test of backups found it, with the case `snapshots-give-a-commit-without-its-send`. Ten of 40 jobs were committed in the restore, and had no result.

**Cause.** Every folder counted as its node's last state.

**Fix.** A folder does not count towards a majority if another has witnessed a later mark of its disk. And the backup is incomplete if an entry was committed that most of its voters' folders lack. Comparing the folders' times was rejected, since nodes that are stopped in turn differ too and lose nothing.

**Cost.** None.

**Test.** `lineages::snapshots_of_different_moments_make_no_complete_backup` and `backups::an_earlier_copy_of_a_folder_does_not_make_a_majority_with_a_node_that_has_seen_it_go_on`.
