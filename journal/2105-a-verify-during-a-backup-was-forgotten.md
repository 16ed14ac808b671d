# Damage that was found during a backup was forgotten

**How it showed.** An independent test of backups found it, with the case `verify-during-a-backup-is-forgotten`. Later backups shared the damaged file, and a prune left none that restored.

**Cause.** Backups and prunes trusted a mark, which only finished backups got.

**Fix.** Neither reads marks any more. A backup reads what it shares, and a prune verifies the backup that it relies on.

**Cost.** A prune that removes a backup reads a whole one.

**Test.** `damaged_archives::a_prune_relies_only_on_a_backup_that_it_has_read`.
