# 2218. A renewed copy pruned its original

**How it showed.** An independent test of the fixes rebuilt each disk of a copied cluster in turn, and its prune was no longer refused.

**Cause.** Only a folder itself knew that it was a copy ([entry 2204](2204-a-copy-pruned-its-original.md)).

**Fix.** `cluster set --bucket` and every prune record the cluster's folders in the bucket. A prune needs one of those among its members.

**Tests.** `a_cluster_may_prune_only_while_it_has_a_claimed_folder_and_no_copied_one`, and the case `a-renewed-copy-prunes-its-original`.

**Cost.** A cluster that replaces all of its nodes between two prunes needs the flag once. One that was upgraded or restored has no record until its first prune.
