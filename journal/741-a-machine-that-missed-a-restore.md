# A machine that missed a restore made the restored nodes discard their disks

**How it showed.** A tester of the operator's tools restored a backup as the documents say, and sent more messages. One old machine then had power again. Within a second, two or all three
nodes had set their data aside, and the only copy left lacked what had been acknowledged since the restore. If the restored nodes had restarted often enough, they kept their data.
Status then advised a vouch for the old machine, which became a voter with a different log.

**Cause.** Any node's record of a later mark condemned a disk. The old machine has such a record of every node, from the future that the restore has undone.

**Fix.**

- A node that serves ignores the record of one that has not begun a run. If that one is sound, it begins a run in a moment, and its record then counts as before.
- A node that has not begun a run stops if two nodes serve data on disks that have gone back. Such a disk is behind its recorded mark, or has heard less of this node than it once had, but not nothing.
  The second sign remains when the restored marks have overtaken the old ones. One such disk is just a bad disk.
- It keeps its description from those nodes meanwhile, since that could delete a restored topic again.
- It leaves the file `undone` in its folder and ends with status 5, then and at every later start. It does not rebuild itself, because the restore may have been the mistake.

A leap of the restored nodes' runs would also have kept their data, but would have left the old machine to become a voter.

**Cost.** An operator must empty the old machine's folder. A rollback that only a restarting witness knows of is found a sync later.

**Tests.** `disasters::a_machine_that_missed_a_restore_stops_and_harms_no_restored_disk`, with the mutant `restore-undone-by-a-waiting-node`. The cases `old-machine-after-restore`, also with `STOPPED=1`,
and `missing-machine-returns`, also with `RESTARTS=2`.

**Since then.** This left a restored node that was starting unprotected, and [822](822-an-attack-on-missed-restores.md) found more gaps. [830](830-a-restore-forks-the-history.md) has replaced the first three rules, and kept the file `undone`.
