# A manifest that arrived late displaced every good backup

**How it showed.** An independent test of buckets found it, with the case `a-late-manifest-displaces-every-good-backup`. A failed backup without files was listed as complete, and a prune kept only that one.

**Cause.** The command deleted its files after an upload of unknown outcome, and a prune trusted the manifest.

**Fix.** Nothing is deleted once the manifest was tried. The list compares each manifest with the files, and a prune verifies.

**Cost.** A failed backup's files stay until a prune.

**Test.** `damaged_archives::a_prune_relies_only_on_a_backup_that_it_has_read`, and the case.
