# A node's restart let an erasure pass the first backup

**How it showed.** An independent test of the fix of 2147 found it, with the case `a-restart-lets-an-erase-pass-a-first-backup`. Both commands ended with 0, and a restore had the erased channel.

**Cause.** That fix relied on the erasure's waiting for the cut. A restart ends the cut, which a backup that is only uploading does not notice.

**Fix.** Once a first backup has been noted, it looks whether an erasure has been ordered since its cut, and if so goes on from a later moment. Each command writes before it reads, so one of them sees the other.

**Cost.** One call for each note.

**Test.** `restores::an_erasure_that_has_waited_for_the_first_backup_asks_for_its_archive`.
