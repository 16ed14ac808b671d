# A backup of old folders undid an erasure

**How it showed.** An independent test of backups found it, with the case `a-backup-of-old-folders-undoes-an-erasure`. It passed for the newest, and took the place of the erasure's record.

**Cause.** As in 2102.

**Fix.** Folders with an older state of any shard are refused. The case had required that backup to succeed, and now takes the refusal too.

**Cost.** Such folders need another archive, and a copy of the first one's plans if their restore is to replace an earlier restore. `second-snapshot-restore` showed that.

**Test.** `lineages::neither_older_folders_nor_a_replaced_cluster_become_the_newest_backup`.
