# 3400. A restore gives its backup, less what an erasure has named

**Problem.** A restore left out every channel that a later backup lacked, if the archive could show that the later one descended from the earlier.
Absence has three causes: a deletion, an expiry and a loss. Each fix since [2104](2104-absence-was-taken-for-deletion.md) added evidence to tell them apart: branches, forks, landmarks of terms, the committed
state of folders, the dates of suspensions. Five rows of the known issues remained, two losses and three leaks, and a trimmed turn returned after an erasure, since its channel was not absent at all.

| Option | Result |
|---|---|
| More evidence | A running turn's output expires in the ordinary course of things, so even perfect lineage loses it. |
| A ledger of `delete` calls | It misses a user's expired channels, and must be written on full disks. It was rejected on paper. |
| Restore exactly, and remove only what an operator names | It needs no lineage. Deleted channels return from an older backup, so that restore is refused without `--undelete`. |

**Choice.** The third. `cluster erase --archive` needs names. It takes a backup, and then writes `erasures/NAME` with the names and the list of earlier backups.

- **A list, and not a number.** If the newest backups are lost, their numbers are used again. A record that covered "all below 42" would then take a returned user out of a new backup.
- **The backup comes first.** With the record first, a failed backup would leave no copy of a named channel that lives on, such as a trimmed conversation.
- **The manifest still says that it follows an erasure.** So a lost record is noticed, and one rule covers it, a damaged record, an interrupted command and every erasure of formats 6 and 7:
  the earlier backups are refused until `backup name-erased` or `--unerase`. The first design had a damaged record refuse all restores, which would let one bit stop the newest.
- **A record in each covered backup's folder** would have gone with that backup by itself. It was rejected because each erasure adds a backup, so 1,000 erasures would write 500,000 files.
- **A plan has the ids of its records,** and not their names, so that all nodes select alike and no plan keeps an erased name. An old plan with `later_backups` is refused.

**Behind a damaged manifest,** a backup of nodes that had missed a salvage passed for the newest ([3206](3206-two-limits-of-restores-are-bugs.md)). A backup's name now ends with hashes of its cluster's id and epoch,
and only that identity or a successor may follow it. Behind an old name, the cluster must know that backup's date.

**Cost.** An older backup now has every deleted channel that nobody named. A folder's list of conversations is a channel of its own, so it has to be named too.
