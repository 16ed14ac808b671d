# A restored cluster erased without its archive

**How it showed.** An independent test of backups found it, with the case `a-restored-cluster-erases-without-its-archive`. `cluster erase` succeeded, and the next restore had the message.

**Cause.** A restore dropped `backed_up_at`, and an incomplete backup never set it.

**Fix.** Both set it.

**Cost.** None.

**Test.** `restores::a_restored_cluster_keeps_its_settings_and_knows_of_its_backup`.
