# A salvage went by old voters

**Found by** an independent test of the operator's tools: `a-salvage-goes-by-a-waiting-node-s-old-voters`.

**How it showed.** After a loss of power during a drain, the salvage passed over a shard that had no majority left.

**Cause.** A waiting node reports its checkpoint's voters. The command allowed for its log having added voters, but not for its having exchanged them.

**Fix.** It goes by the placed nodes whenever a waiting node's voters lack one of them.

**Test.** `waiting_nodes_may_name_voters_that_have_been_exchanged`.
