# A second archive hid that folders were put back

**How it showed.** An independent test of the fixes of backups found it, with the case `a-second-archive-hides-going-back`. A restore had 0 of 8 channels that nobody had deleted.

**Cause.** Both runs have the same terms, so going back was told by the cluster's one date of its last backup (2104). A backup to the first archive renews that, and a backup of folders never sets it.

**Fix.** A shard stays on its parent's branch only if its log shows that it has come from there. A summary remembers the index and time of the first entry of its last 32 terms. Going back takes an election, whose entry then has another time than the undone one in its place.
If the summary no longer reaches the parent, and the cluster's date is not that very backup's, the shard counts as one that may have lost channels.

A random branch in the cluster's description lost: neither a backup of folders nor one by `a6452b6b` can have set it.
What `a6452b6b` itself ran after going back has left no such trace, and is told only as in 2104.

**Cost.** Up to about 800 bytes in each shard's checkpoint, and one comparison for each entry. In the case of doubt, an erasure may name backups although nothing was lost.

**Test.** `lineages::going_back_is_seen_with_two_archives_after_a_backup_of_folders_and_after_many_elections`, and `landmarks::tests`.
