# A replaced cluster's backup became the newest

**How it showed.** An independent test of backups found it, with the case `a-replaced-cluster-s-backup-becomes-the-newest`. Old machines' timer wrote to the archive, and a prune removed the live cluster's only backup.

**Cause.** The order of writing was taken for the order of history.

**Fix.** One predicate, `why_outdated`, refuses such a backup, and lists as `outdated` those that archives have already. It does not go by plans, since an unused plan would stop the live cluster's backups.

**Cost.** Every command reads all manifests.

**Test.** `lineages::neither_older_folders_nor_a_replaced_cluster_become_the_newest_backup`.
