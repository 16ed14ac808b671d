# A first backup must be noted before it counts

**How it showed.** An independent test of backups found it (2157): a first backup and an erasure both ended with 0, and a restore had the erased channel.

**Cause.** A note that got no answer was taken to mean that no erasure had been ordered.

**Fix.** No manifest of an online backup exists while its cluster may believe that it has none. A first backup that is not noted takes another cut, and fails if there is none.

**Cost.** A first backup needs the control group.

**Test.** `restores::a_first_backup_of_which_the_cluster_has_not_heard_gets_no_manifest`.
