# 4932. An erasure passed over backups of folders

**Found by** an independent test, as `an-erase-passes-over-backups-of-folders`. `cluster erase` ended with 0, and a restore brought the erased channel back.

**Cause.** The command asks for an archive only if the cluster has noted a backup, and only an online backup told it.

**No rule can cover snapshots and keep the bare command.** Take a running cluster, and snapshots of its volumes that are backed up on another machine. The cluster and the command have the same inputs with that backup as without it.
The archive has the same bytes with the erasure as without it, and at a restore the cluster is gone. So one of the three commands would have to ask its operator every time.

| Option | Verdict |
|---|---|
| `cluster erase` always needs `--archive` or `--ignore-backups` | Built first, since it covers snapshots too, and taken back in `b0040d03`. It stopped the documented bare command, also for clusters without backups, so an urgent erasure erased nothing. Some 80 files of our own had needed the flag, which should have been the warning. |
| A backup of folders must reach the cluster | Not built. It is meant for a cluster that can't run. |
| A restore from such a backup needs a flag | Not built. By then nobody may know the names, and in a disaster the flag is always given. |
| **A backup leaves a mark in the folders** | Chosen. It was passed over at first because it covers only folders that serve again. But it breaks no script of a cluster without backups. |

**How it works.**

1. Before it writes the manifest, the backup creates the empty file `.backed-up-ID` in each folder. The cluster's id keeps a reused folder from speaking for another cluster. With the dot, `38686322` also accepts the file in a folder that is otherwise blank.
2. A node that starts on such a folder says so in its heartbeats, in a field that earlier builds skip. The control group's leader raises `backed_up_at` from 0 to 1, as an online backup does before it is complete. So the note outlasts the folder, and no format changes. The metric of the last backup's age stays 0.
3. Until it sees that note, the node does not report an operator's erasure as finished. The command looks for backups again at its end, so one that is run just after the start is refused too.

**Costs.** A backup no longer leaves a writable folder wholly untouched. While a node of `38686322` leads the control group, it ignores the field, and an erasure without `--archive` waits for a marked node until that leader has been upgraded.

**Still open.** The cluster learns nothing from a snapshot, a copy, a read-only folder or a backup that `38686322` took. Where it can't leave the mark, the backup succeeds and warns of what an erasure will need.
A writable snapshot looks like the folder itself, so the answer says that too. `an-erase-passes-over-backups-of-snapshots` is expected to fail.

**Tests.** The case, and `backups::one_folder_that_was_backed_up_has_every_later_erasure_ask_for_the_archive`. `killed_nodes_folders_are_left_unchanged…` now allows the three empty files and nothing else.
