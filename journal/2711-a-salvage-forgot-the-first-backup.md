# A salvage forgot the first backup

**How it showed.** An independent test of the operator's tools salvaged from a node that had missed the first backup. `cluster erase` asked for no archive, and a restore had the erased channel.

**Cause.** After a salvage, a missing date of the last backup means that nobody knows.

**Fix.** The command asks for the archive of any salvaged cluster. To set the date in the salvage would have raised the alert for old backups in clusters that have none.

**Test.** The case `a-salvage-forgets-the-cluster-s-backups`.
