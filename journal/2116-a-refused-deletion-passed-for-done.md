# A prune reported a removal that was refused

**How it showed.** An independent test of buckets found it, with the case `a-refused-deletion-passes-for-done`. The backup was still there.

**Cause.** A 404 for the whole request was taken for files that had gone already.

**Fix.** A removal is confirmed by a listing.

**Cost.** One more listing for each removal.

**Test.** The case.
