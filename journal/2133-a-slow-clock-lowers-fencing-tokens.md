# A plan under a slow clock gives out lower fencing tokens (open)

**How it showed.** An independent test of restores found it, with the case `a-restore-gives-out-lower-fencing-tokens`. After a salvage that no backup had seen, tokens went back by 3.6e9.

**Cause.** Only the planning machine's clock orders a restore after what the archive does not know.

**Fix.** None yet. A margin of days in the plan was weighed, but later salvages would then no longer be numbered by the clock, and two from one copy would share a generation. The restored nodes could begin a generation by their own clocks at their first election, which has not been tried.

**Cost.** None.

**Test.** The case, which is expected to fail.
