# A new member's head start ignored distance

**Found by** a test of [1011](1011-short-lived-workers-starved-a-far-node.md): `short-lived-workers-starve-a-very-far-shard`.

**Cause.** The head start ended after 500 ms, so a shard that was farther away passed for one that was down.

**Fix.** The member waits for the answer to its join, and allows the borrow as long again, plus 500 ms. A shard whose nodes know of no leader gets only those 500 ms. The whole wait is at most 5 s.

The first try took the distance from the session's `Open`. The far node still got none of 4,881 loans, because its link had become slow after that.

**Tests.** `the_other_shards_wait_for_as_long_as_the_first_one_s_distance_explains`. The case now runs for 150 s and not 25 s. It requires five loans for each channel, and a fair share of those takes 56 s in commits to the far node,
so no fair pool could pass it. With the fix, each of that node's 20 channels got some of 2,641 loans.

**Cost.** A new member whose first shard's leader has just frozen waits for the failover, for up to 5 s.

**A second reading.** The longer run would have let the far node wait for two minutes, so the case now also judges the first 25 s, by that node's share of the workers' first loans.
The old verdict is still not met at 25 s: 39 workers had 390 loans, and 12 of the 20 far channels got none. A worker takes one far loan if it draws that node, so 13 are expected, and the verdict needs 15 different ones.
Over 150 s a far channel got 3.7 loans and a near one 57. So none starves, but shares are not equal.
