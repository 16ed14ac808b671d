# A backup's last channels passed for deleted

**How it showed.** An independent test of the fix of [2700](2700-dropped-entries-passed-for-a-loss.md) found it, with `a-snapshot-s-last-channels-pass-for-deleted`. Two of three folders were backed up just after a send, and all were then put back. A restore of that backup lacked the acknowledged channel.

**Cause.** 2700 took the entries after the last that was certainly committed for unacknowledged. That index is only a lower bound.

**Fix.** A log that lacks some of those entries begins a branch again, as any divergence does. Its fork reaches the last life and the time of the committed state, which a backup of folders now records. So a channel that those entries made or used counts as lost, and any other as deleted.
If a majority's folders show that they lack the entries, the fork has the backup's own time. Those sends were never acknowledged, and keep no deleted channel that existed before them.

An upper bound alone lost. With two folders of three it is the log's end, so a clean stop would bring deleted channels back as in 2158. And an entry that one node has can still be acknowledged after the snapshots.

**Cost.** If such an entry was merely dropped, a restore still has its channel, and `cluster erase` names the backup. The archive is the same in both histories, and keeping is the side that loses nothing. For a channel that the entry made, this holds even if all folders are given. `an_erasure_covers_a_first_send_that_only_one_of_all_folders_had` is expected to fail for that.

**Test.** `lineages::the_loss_of_a_backup_s_last_entries_is_not_taken_for_a_deletion`, and the case.

**What failed.** With the new branch, a restore of a still earlier backup went by the backup of folders, and so by a deletion that only its dropped entries had. An independent test of the fix found that, with `a-dropped-deletion-leaves-a-living-channel-out`. A plan now passes over a backup of folders if a later one has its committed state in every shard. `lineage::tests` has that.

**Open.** An independent test of this fix showed a wider cost, with `a-dropped-entry-brings-a-suspended-channel-back`. A suspension without a date counts as made after the fork, so such a channel comes back too. It is the bug of [3208](3208-a-second-suspension-passed-for-the-first.md), and shares its test. The replay could date the suspensions that the last entries leave alone, which has not been tried. The fix stays, since the old bug was a silent loss.
