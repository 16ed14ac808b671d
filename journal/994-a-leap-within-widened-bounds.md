# A leap just outside bounds which a pause had widened was followed

**How it showed.** At 6fcc3df8, the fresh seed 23320017 failed with "the log's time is ahead". Pauses and wiped disks had left node 3 without a vote for 4.4 s, and its monotonic clock gained about 5%.
So its bounds were from 368 ms behind the true time to 775 ms ahead. Its wall clock was in quarantine, and its reckoning too wide to vote. Node 1 was paused. Node 2 started on an empty disk,
with a clock 1,023 ms ahead, and took node 3's bounds. Its clock was within 250 ms of them, so it had not leapt, and it had the only vote. Both nodes narrowed their bounds to it,
and the right clocks that they saw afterwards looked like leaps.

**Cause.** The guarantees allow a step to be followed if it is under half a second, *or* under an eighth of the pause: 550 ms here. But `Clock::vote` accepted the *sum* of 250 ms, an eighth of the pause, and
what the monotonic clock really gained in it. A leap between those two limits breaks the promise. It needs no empty disk: all three clocks leaping during a pause does the same.

Our first guess was the clock's own connection (3d3ebf23) or the wait of an empty disk (8f6f9d81). Neither touches the vote, and both scripts below show the same error at 394da2cb, before them.

**What failed.** Each change made the seed pass, and each broke a test of `drift`, so neither was kept.

| Change | 700 ms in a pause of 4 s | What it broke |
|---|---|---|
| Beside a quarantined clock, a lone vote that is not `Right` narrows nothing, and the bounds coast. | Still followed, in both scripts. | `a_clock_that_gains_while_the_third_node_is_down_ends_no_suspension_early`: the suspension ends early. |
| The margin of 250 ms shrinks by half the width of the bounds, so that it is not added to the drift. | Ignored if monotonic clocks are exact, and followed if they gain 5%. | `a_node_that_restarts_does_not_take_its_time_from_one_whose_two_clocks_have_run_away`: the time is 25 s behind. |

Shrinking the margin only by the drift since the last vote was not enough even for exact clocks.

**Fix.** The margin shrinks only where it does harm, which is while no sound clock has a vote: none that is `Right`, no reckoning, and no serving peer's that has not been seen to jump.
It is then half a second less half the width of the bounds, and between 0 and 250 ms. So the limit is the larger of the two in the guarantees, and not their sum. With a sound vote, or in a dispute, nothing has changed:
those bounds end at a clock that may be right. The rule needs no state, so it holds through a restart, and for an empty disk that has taken a peer's bounds.

**Cost.** After a pause of 2 to 18 s in which a monotonic clock erred by nearly a tenth, a right wall clock that is up to 250 ms from the others can be in quarantine until its node hears a sound one.

**Still open, and no fix can close it.** A leap is seen only as a difference between a node's two clocks, so whatever the monotonic clock gains in the pause hides as much of it.
Take a pause of 4 s in which monotonic clocks gain 8% and all wall clocks leap by 700 ms. Take another of 4.7 s in which monotonic clocks lose 8% and the wall clocks are right.
In both, the nodes read 4.32 s on one clock and 4.7 s on the other. To ignore the first leap they must quarantine right clocks in the second run, and be behind, although the guarantees promise the right time at once.
The rates before the pause do not help, since both runs can have had the same.

**Tests.** In `leaps`, `a_leap_of_a_sixth_of_a_pause_is_not_taken_from_a_node_with_an_empty_disk` is the seed's story, and has the mutant `clock-margin-added-to-a-pause`.
Two more have all clocks leap, with and without a restart. `right_clocks_are_believed_at_once_after_a_pause_although_monotonic_clocks_lose` guards the other side of the limit.
`a_leap_of_a_sixth_of_a_pause_is_not_followed_although_monotonic_clocks_gain` is expected to fail.
