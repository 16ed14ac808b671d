# A drifting clock was followed while all clocks had leapt

**How it showed.** In `drift-during-a-leap`, one wall clock of three gains 8%, and all three then step back by a minute. The shards that the drifting node led ended
suspensions of 20 s 1.3 s early, and stamped messages with wrong times.

**The cause.** With no clock left to vote, `Clock::coast` advances the bounds at the rate of the node's own wall clock. Peers' bounds could only tighten them, and were
ignored once they no longer overlapped. So the drifting node left the others behind after about a second, and nothing brought it back.

**The fix.** Before tightening, a coasting node stretches its bounds until no majority of the coasting nodes lies wholly to one side of them. That needs no memory of
which clock was outvoted, so it also works if the drift begins during the leap. One peer alone moves nothing, so the drifting node cannot drag a sound one along.

**The cost.** No format changes. The drifting node stays at the edge of the margin that peers' bounds are given, so its time is out by 100 to 150 ms plus the network's delay.
That is within the 250 ms by which clocks count as right.

**The attack.** As first written, the fix let two suspended virtual machines outvote one that had kept running, and a suspension then ended 30 s early. So a node now stretches
its bounds only across a gap of up to 250 ms, as drift opens one. `two_suspended_machines_do_not_outvote_one_that_kept_running_through_a_leap` tests that. A drifting node can
still get away during a leap if its links are slow, as it could before.

**The test.** `drift::a_clock_that_drifts_while_all_clocks_have_leapt_changes_nothing` has a clock gain or lose 8% and 30%, alone or with its monotonic clock, from before or
during a leap either way. Its mutant is `clock-coasts-away-from-the-majority`.

**Left open,** and since fixed by [552](552-a-leap-took-the-votes-away.md), as is the drift over slow links:

- `a_clock_that_drifts_while_only_the_others_have_leapt_changes_nothing`. The drifting clock is the only voter, so every node follows it. Quarantined nodes could go on coasting
  beside it, and outvote it when it leaves their bounds gradually. They must still follow it at once after their machines were suspended.
- `a_clock_that_drifts_during_a_leap_while_the_third_node_is_down_changes_nothing`. Two coasting nodes have no majority. A node could remember that its clock was outvoted
  without a jump, and then go by its peer. If the drift begins during the leap, nothing tells the two apart, and the bounds should take in both.
