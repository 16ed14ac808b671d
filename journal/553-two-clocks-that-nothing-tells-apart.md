# Open: two nodes whose clocks nothing tells apart

**How it shows.** The third node is down, and on one of the other two the wall clock and the monotonic clock drift together. Messages get times that are too early, or suspensions and back-offs get
times that are too late, by up to the clocks' difference. Nothing ends early ([550](550-spans-counted-from-a-time-that-lagged.md)). The same happens if a wall clock alone has drifted by
less than an eighth ever since its machine booted, so that no other rate was ever seen.

**Why no fix is possible.** Take two runs in which C is down. In the first, B is right and both of A's clocks run 8% fast. In the second, A is right, both of B's clocks run slow by that ratio, and everything
else, from packets to clients' calls, takes 8% longer. Each run has one faulty node. Every reading of every clock is the same in both, so the nodes do the same in both. But after 20 s the true
times differ by 1.6 s, and no time is within 400 ms of both. So in one of the runs a message's time, or the resume time in an answer, is out by more than the tolerance, unless the
nodes refuse the calls, which promise 11 forbids. All that can be chosen is the direction of the error, and late loses nothing.

A wall clock that has always gained 8% on its monotonic clock looks like a right one beside a monotonic clock that is 8% slow, which is allowed. So the same argument holds for it.

**Tests.** `drift::two_clocks_that_gain_together_while_the_third_node_is_down_lengthen_no_suspension` and `two_clocks_that_drift_together_during_a_leap_while_the_third_node_is_down_change_nothing` are expected to fail.
`nothing_ends_early_although_two_clocks_drift_together_while_the_third_node_is_down` passes.
