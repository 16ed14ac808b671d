# 3158. A cutoff in the future passed for an erase

**Found by** an independent test of clocks. All machines booted once with clocks two days fast. Afterwards `runnel cluster erase` succeeded at once, and erased nothing.

**Cause.** The pass in that boot left the store's `erased_before` two days ahead, so every request seemed to have been dealt with.

**Fix.** A node whose store has a cutoff after its latest bound reports that nothing has been erased, and its next checkpoint voids the store's cutoffs. A new pass follows.

**Not changed.** If the control group logged an entry in the fast boot, a request is dated ahead too, and the command waits for that time. The documents say so.

**Test.** The case `an-erase-after-fast-clocks-erases-nothing`.
