# 3160. Status blamed a right clock

**Found by** an independent test of the fix in [3150](3150-a-minority-returned-before-the-corrected-clocks.md), which had caused it. Three of five nodes were down, the others stalled once, and status said to set their clocks.

**Cause.** A node that hears too few witnesses no longer votes after a gap, so its leaders report that they have no clock.

**Fix.** Status does not blame the clock of a leader that lacks witnesses.

**Test.** The case `status-blames-a-right-clock`.
