# A cluster that an earlier release had restored erased without its archive

**Found by** an independent test of the operator's tools, as `an-earlier-release-s-restore-erases-without-its-archive`.

**How it showed.** `a6452b6b` restored a cluster from its first backup. After the upgrade, `cluster erase` ended with 0 and asked for no archive, and a restore brought the erased message back.

**Cause.** The command knew of a restore only by the date of the last backup, which that release copied from the manifest. A first backup has none.

**Fix.** A restore and a salvage of any release begin a generation, which the description's version shows. The command goes by that, in place of the salvage's epoch.

**Tests.** The case, which needs the earlier build, and `a_restored_cluster_asks_for_its_archive_although_it_has_no_note_of_a_backup`.
