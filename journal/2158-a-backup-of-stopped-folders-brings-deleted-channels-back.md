# A backup of stopped folders brings deleted channels back

**How it showed.** An independent test of the fixes of backups found it, with the case `a_clean_stop_s_backup_brings_deleted_channels_back`. In 3 of 5 runs a restore had up to 57 of 96 deleted channels. `a6452b6b` passed all 8 runs, so the branches of 2104 probably caused it.

**Cause.** A shard gets a new branch after a plain restart. Probably the backup has an uncommitted entry, which the next leader replaces. That has not been traced.

**Fix.** None yet. A backup of folders could record the last life and time that it knew to be committed, and a fork would then reach at least those.

**Test.** The case. It depends on a race, so it is not among the expected failures.

**Since then.** [2700](2700-dropped-entries-passed-for-a-loss.md) has the fix.
