# 4626. A restore after fast clocks froze the standby

**Found by** an independent test. After a restore had undone a boot with fast clocks, the standby passed over turns and deletions as late ones. The fence of [4601](4601-the-standby-is-fenced.md) had caused that.

**Cause.** Places of different sources were ordered by their times alone.

**Fix.** A stored place that is over 10 s ahead of the standby's own time is before any line of another source that is not. Ordering by generation would need a longer place, which is stored. A line that is read before the false time, and imported only after it, is still passed over. A late line from the fast boot still counts as new, as every line did in `38686322`.

**Test.** `test_a_place_from_the_future_keeps_out_no_line_of_a_restored_source`.
