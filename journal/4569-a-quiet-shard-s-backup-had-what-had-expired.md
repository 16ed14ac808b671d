# A quiet shard's backup had what had expired

**Found by** an independent test, `a-quiet-shard-s-backup-revives-an-erased-channel`.

**Cause.** A quiet shard logs the time up to an hour apart, and a cut took its state as of the last entry.

**Fix.** A leader logs the time when a backup is prepared, and offers its cut only once that entry is applied. **Cost:** one entry for each shard and backup.

**Test.** `a_quiet_shard_s_backup_lacks_what_has_expired_since_its_last_entry`.
