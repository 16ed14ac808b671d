# A cut link kept an empty topic full

**How it showed.** A tester of the core filled a topic to `max_topic_unread_bytes` in a shard of node 1, cut the link between nodes 1 and 2, and consumed everything.
Node 2's shards refused every send with `TOPIC_FULL` for as long as the cut lasted. `cut-link-keeps-a-topic-full` shows that.

**Cause.** A node judged by the greater of the seats' sum and the sum of its own replicas. Its follower of node 1's shard stood still, and outweighed the newer count.

**Fix.** While a node has a fresh sum, it compares that only with the replicas that it leads. Without one, all of its replicas count, as before.

**Cost.** None was seen.

**Test.** `topics::a_follower_that_is_cut_off_from_its_leader_keeps_no_topic_full`, with the mutant `limit-counts-a-follower-that-is-cut-off`.
