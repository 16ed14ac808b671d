# A clock that was once wrong stopped a restore

**How it showed.** A tester of the operator's tools restarted a node with its clock an hour ahead, and corrected the clock. A snapshot was then restored with right clocks, and the lost machines returned.
The restored node stopped as the side that had been undone, in `past-wrong-clock-stops-a-restore`. Its data was kept.

**Cause.** Of two histories, the one that was restored last goes on. A run took its time from the node's wall clock, even while the other nodes outvoted that clock. So the old run seemed later than the restore.

**Fix.** Runs take `Clock::estimate`: the wall clock's time, kept within the cluster's bounds once there are any. A node that hears nobody still has only its own clock, as the guide to restores says.
Salvages took it too at first, [which was wrong](898-a-salvage-ignored-a-right-clock.md).

**Cost.** None.

**Test.** `the_estimate_ignores_an_outvoted_wall_clock_and_needs_no_peer`, with the mutant `clock-estimate-follows-a-wrong-wall`. The case passes too.
