# 2221. A copy that set the bucket pruned its original

**How it showed.** An independent test of the fixes copied a cluster's folders before it had a bucket, and gave both the same one. The copy's prune deleted the original's pack.

**Cause.** `cluster set --bucket` claimed the cluster's folders as the ones that count ([entry 2218](2218-a-renewed-copy-pruned-its-original.md)), without the check that a prune makes first.

**Fix.** It makes that check. If the folders may be copies, it claims nothing, and notes in the bucket that there are two clusters. The original's prune would otherwise delete the copy's packs.

**Tests.** `cold_history::a_copy_that_sets_the_bucket_may_not_prune`, and the case `a-copy-that-sets-the-bucket-prunes-its-original`.

**Cost.** A cluster whose folders were moved before it had a bucket needs `--abandon-other-copies` once.
