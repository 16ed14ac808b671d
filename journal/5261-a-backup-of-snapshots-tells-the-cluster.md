# 5261. A backup of snapshots tells the cluster

**The problem** is what [4932](4932-an-erasure-passed-over-backups-of-folders.md) left: no mark in a snapshot reaches the cluster, so a bare `cluster erase` succeeds, and a restore brings the channels back.

**What 4932 overlooked.** It rejected a backup that must reach the cluster, since backups of folders are meant for one that can't run. But snapshots are taken of *running* nodes, and each has its members' addresses. The backup can try without having to succeed.

**Fix.** Before it copies anything, a backup of folders asks the nodes at `--servers`, or else the folders' members. If one of that very cluster answers, it sets the note, as an online backup does.
A cluster that refuses connections costs no time, and a silent one 3 s. The backup then goes on, and says that it could not tell.

**Snapshots from before an erasure.** An independent test found that the first form took those without a word, as `a-first-backup-of-older-snapshots-revives-the-erased`. The cluster's answer has the time of its last erasure, so such a backup is now refused without `--unerase`.

**Cost.** A first backup that then fails has still made `cluster erase` ask for an archive.

## No design covers the rest

Suppose that the backup can't reach the cluster, and can't write to the folders that will serve. Compare two histories: in one the snapshots are backed up, and in the other they are not.

1. The cluster and `cluster erase` get the same inputs in both. So the command succeeds in both, or fails also where there is no backup at all.
2. Now compare the first with a history that has the backup and no erasure, and lose the cluster in both. The archive has the same bytes. So the restore gives the channels in both, or refuses also where nothing was erased.
3. The backup comes before the erasure. So it succeeds in both of those, or is refused also for a cluster that is gone for good.

One of the three commands must therefore refuse a harmless use, on every such occasion. A key that the erasure destroys does not escape this: a restore after the cluster's loss needs it outside the cluster, where the erasure does not know of it.

| What would refuse | Verdict |
|---|---|
| Every bare erasure | Built and undone in 4932. |
| The restore, without `--unerase` | Not built. It stops the documented recovery from snapshots, and the flag restores the erased channels all the same, since nobody knows their names. |
| The backup | Not built. A timer's backups would stop at the upgrade, which risks all data to protect some names. |

Nodes of `38686322` ignore the mark, and nothing else in a stopped folder may be changed. An independent test showed that as `earlier-nodes-pass-over-a-backup-s-marks`. The command's answer now says that the folders must serve under this release.

**Tests.** `a_backup_of_snapshots_has_every_later_erasure_of_their_running_cluster_ask_for_the_archive`. The case of `38686322` and `an-erase-passes-over-backups-of-snapshots` are expected to fail.
