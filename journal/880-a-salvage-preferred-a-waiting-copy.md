# A salvage preferred a waiting node's copy

**How it showed.** The tester of [870](870-a-salvage-trusted-a-waiting-node.md) found it. In `salvage-prefers-a-waiting-copy`, idle shards went on from a rolled-back disk, and a serving node deleted its equal copies. That disk was then proved old, and 37 to 58 of 60 messages were lost.

**Cause.** Since 870 those shards were salvaged at all, and a tie went to the highest node id.

**Fix.** [874](874-a-salvage-deleted-good-copies.md) stopped the needless salvage. A tie now also goes to a node that is not waiting. The control group's new seat is still chosen without regard to that.

**Test.** `waiting_nodes_count_towards_a_majority_but_lose_a_tie` has the tie. It cost nothing.
