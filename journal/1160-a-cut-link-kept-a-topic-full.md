# A cut link kept an empty topic full

**How it showed.** A tester of the core filled a topic to `max_topic_unread_bytes` in a shard of node 1, cut the link between nodes 1 and 2, and consumed everything.
Node 2's shards refused every send with `TOPIC_FULL` for as long as the cut lasted. `cut-link-keeps-a-topic-full` shows that.
With seven nodes, one seat that was cut off from a shard did the same to most shards (`cut-seat-keeps-a-topic-full`).

**Cause.** A node judged by the greater of the seats' sum and the sum of its own replicas. Its follower of node 1's shard stood still, and outweighed the newer count.
A node without a seat also took the most that any seat told, and a seat asked no other.

**Fix.** While a seat gives a node a sum, it compares that only with the replicas that it leads. Without one, all of its replicas count, as before.
A seat says whether all counts in its sum are under 3 s old, and tells the other seats too. Other nodes pass such a sum on to the seats, once, since a seat may be cut off from its fellows. Such a sum is preferred. If there is none, the old rules hold.
A tester of that fix found that a seat's own follower renewed its count without a leader (`cut-off-follower-on-a-seat`). Such a replica could also lower a count, and lift the limit, once the other two had died (`lagging-survivor-lifts-a-limit`).
A count now says whether its replica hears a leader. One that does not only fills a gap, or replaces that of an earlier entry.

**Cost.** Beats to seats carry one more item for each limited topic. A sum uses its `index`, which was always 0, and a count has a new flag. A node that ignores them behaves as before.

**Tests.** `topics::a_follower_that_is_cut_off_from_its_leader_keeps_no_topic_full` and `topics::a_seat_that_is_cut_off_from_a_shard_keeps_no_topic_full_and_lets_none_overflow`,
with the mutants `limit-counts-a-follower-that-is-cut-off` and `limit-takes-an-old-sum-for-fresh`. The second has a twin with five nodes, whose mutant is `limit-takes-a-leaderless-count-for-fresh`.
