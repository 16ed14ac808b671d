# A prune undid an erasure in an outdated backup

**How it showed.** An independent test of the fixes of backups found it, with the case `a-prune-undoes-an-erasure-in-an-outdated-backup`. An erased channel came back.

**Cause.** The erasure's record comes before such a backup, and was pruned first.

**Fix.** It stays as long as the outdated backup.

**Test.** `prune::tests`.
