# An erasure of format 6 missed a backup that a restore had passed over

**How it showed.** An independent test of the fix of 2136 found it, with the case `an_earlier_release_s_erasure_misses_a_passed_over_backup`. An erased channel came back, and so it did from before a salvage.

**Cause.** Today's erasure names the backups that it can't cover. That of `a6452b6b` promised to cover all, and recorded no lineage. Its backup then judged nothing across a fork.

**Fix.** A restore now makes the check that the erasure did not. It is refused if it selects a channel that such a backup lacks, and that the erasing cluster may have had. `list` says `blocked`. That replaces the check of 2136, which only asked whether a plan was there.
Leaving those channels out was rejected, since a salvage may have lost them.

**Cost.** Such a backup is restored only in part, with `--prefix`, or once the operator has moved the erasure's manifest away.

**Test.** `stored_archives::an_erasure_of_format_6_holds_for_a_backup_that_a_restore_had_passed_over`.
