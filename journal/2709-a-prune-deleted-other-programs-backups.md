# A prune deleted other programs' backups

**How it showed.** An independent test of the operator's tools gave a backup a volume that had `backups/2027-01-08/`. The first prune deleted that folder.

**Cause.** Any name that began with digits and a hyphen passed for an interrupted backup.

**Fix.** Only a name with a number and then a time such as `20270108T131500Z` is a backup's. Every build has written just those.

**Test.** The case `a-prune-deletes-another-program-s-backups`.

**What failed.** The fix at first took an operator's copy `NAME.bak` for a backup, as an independent test of it found. The case now has one.
Another found the same for `NAME-keep`. A name must now end in the four hexadecimal digits that every build has written.
