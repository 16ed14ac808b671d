# A model of backups draws what no script had tried

**The problem.** Most bugs of backups came from orders of commands that no test had tried. The first model had one node, and no salvage, interruption or lying store.

**What it draws.** `drawn_histories::` takes 24 steps, and then each kind that it has not drawn, on one node or three, with its archive in a folder or in a store. Before each step come sends, deletions and suspensions.
The steps are online and offline backups, backups of copied folders and to a second archive, erasures, checks, prunes, damage, drills, restores, salvages, splits, and folders that are put back.
A store may answer one request with a gateway's page, deny it and carry it out later, or keep silent while the command is killed.
Whenever the archive has changed, every complete backup is restored on a node of its own, with and without `--undelete`, and compared with the model.

A fault is tied to a request and not to a time, and each step has its own seed. So a slow machine draws the same history.

**At `a6452b6b`,** with `HISTORY_PROGRAM`, 46 of the seeds 0 to 59 fail. These were matched to a known bug by their last steps:

| Seed | Last steps | What the model said | Bug |
|---|---|---|---|
| 2 | A drill | A plan has restored a node twice. | 2113 |
| 6, 27 | A backup of folders | It lacks a channel that nobody has removed. | 2103 |
| 8 | A restore of an earlier backup, an erasure | The passed-over backup brings back an erased channel. | 2117 |
| 9, 15, 29 | A manifest is denied, and stored later | It is complete, and does not restore. | 2107 |
| 18 | A salvage, an erasure | A backup brings back an erased channel. | 2118 |
| 12, 21 | Damage, a prune | The prune has left no backup that restores. | 2106 |
| 17, 35 | A gateway answers a manifest's upload with 200 | The command ended with 0, and added no backup. | That of `a-maintenance-page-passes-for-a-stored-pack` |

**Since the fixes** it has found nothing, in about 140 seeds before its checks were tightened and 30 after. An independent review had shown that it excused too much: any deletion in any run, any failed prune after damage, and whatever a salvage left.

**What it lacks.** No call is made during a backup, nothing expires or is held, and there is no cold history or key. Other tests cover those.
