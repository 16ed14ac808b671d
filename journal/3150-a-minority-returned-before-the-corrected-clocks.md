# 3150. The uncorrected nodes returned first, and ended streams early

**Found by** an independent test of clocks ([2661](2661-three-gaps-in-the-rule-for-leaps.md)). Three of five fast clocks were set right while no node ran. The other two came back first, and streams and suspensions ended ten minutes early.

**Cause.** Two nodes were enough to move the time over the gap. And the first corrected clock to return was outvoted by them after half a second.

**Fix.** After a gap, a node's first vote waits until it hears as many peers as half of its witnesses. It could confirm no write with fewer. Of up to five nodes, that is a majority, so it includes a corrected clock.
A clock that went back while its node heard nobody says so in its word. It counts for a leap by itself, until half of the members are heard not to show that.

**The earlier argument holds.** Let A and B return, with B's clock set back. Either B's is wrong, or B's and the absent C's have been set right. The inputs are the same, so one run must end late or the other early.
Entry 2661 chose the early end, which deletes streams. This chooses the late one, and only for a clock that was set in a gap.

| Rejected | Why |
|---|---|
| A longer roll call | It covers only nodes that return within it, and holds up every call. |
| Counting any clock that is behind, until most refute it | That was [2233](2233-a-pause-undid-a-correction.md). Any wrong clock beside a node that is down made resume times late. |
| Waiting for most members after every gap | A minority with enough witnesses must serve, by promise 11, and it would stop although all clocks are right. Nor does a node of a large cluster hear most members. |

**Cost.** In the first of those runs, times of day wait for B's clock until it is set right or C is back: `one_clock_that_went_back_in_a_gap_holds_nothing_up_while_a_node_stays_away`. One more field in a heartbeat and in the saved clock.

**Still open.** Three of seven nodes can serve without having heard any corrected clock: `a_minority_that_can_serve_awaits_clocks_that_were_set_right_in_a_gap`. Only the third option would cover that.

**Tests.** `leaps::clocks_that_are_set_right_in_a_gap_end_nothing_although_the_other_nodes_return_long_before`, and the case `clocks-corrected-in-a-gap`.
