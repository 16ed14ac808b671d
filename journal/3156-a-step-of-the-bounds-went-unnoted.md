# 3156. A step of the bounds went unnoted, and a correction's dates were dropped

**Found by** an independent test of clocks, which set three slow clocks right two seconds apart. Once the cluster had followed them, reads since a time left messages out for good. The fix in [2657](2657-a-false-leap-widened-reads-for-good.md) had caused it.

**Cause.** The last node was still in quarantine, and took its peers' step for a standstill of its own. That path moved the bounds without noting a step, so the node believed that the clocks had come back.

**Fix.** A step is now measured around the whole vote, whichever path that takes.

**Tests.** `a_leap_is_not_refuted_when_peers_carry_a_quarantined_node_along`, and the case `staggered-corrections-erase-a-leap-s-dates`. The simulator does not take that path, so `leaps::a_read_since_a_time_leaves_nothing_out_after_clocks_have_been_set_right_one_by_one` passes without the fix too.
