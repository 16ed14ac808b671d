# Two limits of restores are bugs (open)

A review of the journal found them named as limits. Each now has a row in the known issues.

**Nodes that missed a salvage pass behind a damaged manifest** ([2703](2703-a-lost-manifest-still-has-a-date.md)). They have not heard of the damaged backup. But nor has the right cluster, if that backup was of folders or incomplete. To refuse both would stop a sound cluster's backups for one bad byte. A full fix puts the epoch into a backup's name.
The test is `nodes_that_have_missed_a_salvage_are_outdated_behind_a_damaged_manifest`.

**A suspension in a backup by `a6452b6b` has no date** ([2701](2701-backups-date-suspensions.md)). Only the backup before it could tell, and a restore must not depend on one that a prune may remove meanwhile.
It shares its row and its test with [3208](3208-a-second-suspension-passed-for-the-first.md).
