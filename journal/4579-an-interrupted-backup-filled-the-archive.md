# An interrupted backup filled the archive

**Found by** an independent test, `an-interrupted-backup-fills-the-archive-for-good`.

**Cause.** A prune removes a draft only once a later backup has finished, and the draft had the room that this one needed.

**Fix.** In a folder, a draft has a lock on a file `unfinished`, which it removes before its manifest. Every backup first removes the drafts whose file nobody has locked.

| Other option | Why not |
|---|---|
| Remove the draft at a signal | SIGKILL and a power cut leave it. |
| Remove every folder without a manifest | It may be a whole backup that has lost its manifest, and a restore would then take an older one for the newest. |
| Rely on the cut, which keeps other online backups out | Backups of folders take none, and a command that has lost its cut may still be writing. |

**Cost.** Two more syncs in each backup. A draft still waits for a prune if it is in a bucket, on storage without locks, of an earlier release, or was ended between the removal of that file and its manifest.

**Tests.** `a_backup_removes_interrupted_ones_and_none_that_is_under_way_or_has_lost_its_manifest` and `a_draft_is_marked_and_locked_from_its_beginning`.
