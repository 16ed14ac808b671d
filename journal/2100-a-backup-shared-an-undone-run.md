# A backup shared the messages of a run that was undone

**How it showed.** An independent test of backups found it, with the case `a-backup-after-going-back-has-other-messages`. After folders were put back, a verified backup restored other bodies in 12 of 12 channels.

**Cause.** Extents were shared by term, index, life and `seq`, all of which a cluster that has gone back uses again.

**Fix.** A channel shares only if its record is unchanged, or the source has the last shared message with the same time and content. Nothing is shared with a backup of format 6, whose older extents may be wrong beneath a right one. Storing a hash in each block was the first idea, but 2106 reads the extents anyway.

**Cost.** One read on a node for each channel that has changed, and one full backup after the upgrade.

**Test.** `lineages::a_backup_after_folders_were_put_back_has_only_the_cluster_s_own_messages` and `stored_archives::`.
