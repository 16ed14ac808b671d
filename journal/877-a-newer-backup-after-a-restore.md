# Open: a newer backup after a restore loses to the machine that missed it

**How it showed.** In `newer-backup-after-a-restore`, an old snapshot is restored. A newer backup is then put back while machine 3 is off. When that machine returned, both restored nodes stopped as `undone`, in all six runs.
No data was deleted, but their error advises moving the good folders away. Without the first restore, machine 3 stops, as it should.

**Cause.** `History::run_undoing` sees the restore of a backup only in the first run whose number is used twice. The snapshot's salvage is that run.
The newer backup goes on from the other branch, as if it had never been undone. This is a remainder of [875](875-the-restored-side-stopped.md), and was there before that fix.

**Fix.** None has been tried. Commit d143c8d is no better: it passed one run, and in another no message could be read.

**Test.** The case is expected to fail.

**Fixed since,** by [904](904-a-vouch-chooses-a-branch.md).
