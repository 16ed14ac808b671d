# An old suspension brings a deleted channel back

**How it showed.** An independent test of the fix of 2140, which had caused it, found it with the case `an-old-suspension-undoes-a-deletion`. A restore of a passed-over backup had a channel that had been deleted since. The erasure had named that backup.

**Cause.** Every suspension counted as a change since the branches parted, even one that had long ended.

**Fix.** One that had ended by the backup's time no longer counts. For one that still ran, the record does not say when it began. Only the common ancestor could tell, and a restore must not depend on that, since a prune may remove it between two nodes.
The fix of 2140 stays, since a loss without a word is worse than a return that the erasure announces.

**Test.** `lineages::a_suspension_that_has_ended_brings_no_deleted_channel_back`. The case is expected to fail.

**Since then.** [2701](2701-backups-date-suspensions.md) has the fix.
