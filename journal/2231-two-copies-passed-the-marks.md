# 2231. Two kinds of copy passed the marks

**How it showed.** An independent test of the fix in [entry 2222](2222-a-clone-pruned-its-original.md) cloned a node, and stopped the original 20 s later. It also upgraded a copy whose disks had all been rebuilt. Both pruned their originals.

**Cause.** The original had not renewed its mark in those 20 s. And marks go by disks, of which the second pair shared none.

**Fix.** A node renews its mark as it stops. A cluster that has no claims yet may not prune beside the mark of a disk that is no member's.

**Tests.** The case `a-clone-prunes-an-original-that-ran-on`, and `a_cluster_without_claims_may_not_prune_beside_the_mark_of_another_disk`.

**Cost.** A hung bucket delays a stop by a second. A cluster that loses a disk between its upgrade and its first prune needs the flag once.
An original that is killed within a minute of the cloning, and stays down, still counts as stopped since then.

**What this caused.** A slow bucket stored that last mark after the next process had forgotten it, which passed for a copy. A folder now knows the marks of its last eight processes.
An independent test of this fix found that, and its case is `a-slow-last-mark-looks-like-a-copy`.
