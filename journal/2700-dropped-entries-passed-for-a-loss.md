# Dropped uncommitted entries passed for a loss

**How it showed.** An independent test of backups found it (2158): after a backup of stopped folders, a restore brought back channels that had been deleted later.

**Cause.** Such a backup applies the whole of the newest log, and the next leader may lack its last entries. The next backup took that for a divergence, and began a branch that shared only what living channels could show.

**Fix.** A backup of folders records each shard's last index that was certainly committed. A log that has the entries up to there, and lacks later ones, stays on the branch. A salvage still begins a new one.

A fork at the committed entry lost. Under load the dropped entries are sends, and each of their channels would have counted as changed, and so have come back.
The price is that a channel which only a dropped entry had created counts as deleted. Nobody was told that it exists.

**Test.** `lineages::nodes_that_go_on_without_a_backup_s_uncommitted_entries_have_lost_nothing`, which needs no race, and `sharing::tests`.

**Since then.** That price was a loss. [3200](3200-a-backup-s-last-channels-passed-for-deleted.md) has the fix.
