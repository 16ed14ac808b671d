# 4605. A follower's deletion took the standby's own turn

**Found by** an independent test. At a round trip of 70 ms, up to 5 of 100 acknowledged messages were deleted.

**Cause.** The delete that followed the check had no condition.

**Fix.** It names the position that the check has read, at no cost.

**Test.** `test_a_removal_spares_a_message_that_gets_in_after_its_check`.
