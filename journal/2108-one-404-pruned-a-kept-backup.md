# One false 404 pruned a backup that was to be kept

**How it showed.** An independent test of buckets found it, with the case `one-false-404-prunes-a-kept-backup`. A prune deleted a backup of a second ago, and said that it had removed none.

**Cause.** It learnt the backups by one HEAD each, and deleted whatever else a listing had.

**Fix.** Backups and files come from one listing. A prune stops if its second listing has a manifest that the first lacked.

**Cost.** None.

**Test.** The case.
