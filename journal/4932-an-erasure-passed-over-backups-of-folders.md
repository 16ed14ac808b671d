# 4932. An erasure passed over backups of folders

**Found by** an independent test, as `an-erase-passes-over-backups-of-folders`. `cluster erase` ended with 0, and a restore brought the erased channel back.

**Cause.** The command asked for an archive only if the cluster had noted a backup, and only an online backup tells it.

**No rule can keep the bare command.** Take a running cluster, and snapshots of its volumes that are backed up on another machine. The cluster and the command have the same inputs with that backup as without it.
The archive has the same bytes with the erasure as without it, and at a restore the cluster is gone. So one of the three commands must ask its operator.

| Option | Verdict |
|---|---|
| A backup leaves a mark in the folders | Not built. It would pass the case, but a snapshot's mark never reaches the cluster, and the archives of `38686322` have left none. |
| A backup of folders must reach the cluster | Not built. It is meant for a cluster that can't run. |
| A restore from such a backup needs a flag | Not built. By then nobody may know the names, and in a disaster the flag is always given. |
| **`cluster erase` needs `--archive` or `--ignore-backups`** | Chosen. `cluster salvage` already does. Its guesses from the cluster's notes are gone. |

**Cost.** Every script with a bare `cluster erase` fails until it has the flag, also for a cluster without backups. The schedule erases as before.

**Tests.** The case, and `erasure::the_command_erases_bodies_headers_and_names_under_load_and_nothing_else`. The test of [2147](2147-an-erasure-passed-a-first-backup.md) is now `a_first_backup_is_taken_anew_after_an_erasure_that_knew_of_none`, since no erasure gets as far as that backup unasked.
The unit test of [3002](3002-a-restored-cluster-erased-without-its-archive.md) has gone with its function.
