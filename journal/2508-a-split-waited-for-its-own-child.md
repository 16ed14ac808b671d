# A split waited for a copy of its own child

**Found by** seed 6000026540042 at `eba81fa4`. The fix of [2040](2040-a-copy-was-discarded-for-room.md) caused it.

**How it showed.** Three shards never served again after one disk was lost.

**Cause.** Only the lost node had applied a split. The second had the entry, and did not know of its commit. The third had passed its id to the child already, and refused the entry until the child had a copy on its node.
That copy could come only from the commit, which needed the third.

**Fix.** The invariant is that such a replica does not *apply* the split. It now takes the entry from a leader that has yet to commit it, and stops applying before it until the child has its copy.
A committed one is still refused, so that the ordinary catch-up stays as it was tested.

**Test.** `a_replica_that_has_passed_its_id_on_helps_to_commit_that_split`.
