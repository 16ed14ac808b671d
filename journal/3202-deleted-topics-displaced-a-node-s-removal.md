# Deleted topics displaced a node's removal

**How it showed.** [2706](2706-a-removal-names-its-process-and-its-time.md) named it as a limit: a node that heard of its removal only after 256 topics had been deleted kept its data.

**Cause.** The record of a removal lived only as long as differences between descriptions needed it.

**Fix.** The last 64 members' records stay. The rule depends only on the list, so a copy that follows by differences keeps the same ones.

The other limit of 2706 breaks no promise. A node that the leader has never heard was lost when it was removed, and its disk may be an old copy with data that no other has.

**Test.** `diff_tests::a_member_s_removal_outlasts_very_many_deletions_also_in_a_copy_that_follows_by_differences`.
