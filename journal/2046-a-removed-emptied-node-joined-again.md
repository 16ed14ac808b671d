# A removed node on an empty folder joined again

**Found by** an independent test of the limits, in [1163](1163-a-removed-node-joined-again.md).

**Cause.** The node could not tell its own removal from that of a predecessor, whose id a stale member had given it.

**Fix.** A node that has not served asks around anyway, from 2 s after its start. Each answer now says whether most of the control group has just been heard to have no later description.
If such an answer has the node as a member, a later removal is its own. It asks first a node that it hears, since `a-quickly-removed-emptied-node-joins-again` showed that others can take too long.

**Test.** `removed-emptied-node-joins-again`, which `scripts/test` runs. `a_newcomer_that_a_stale_node_takes_for_a_removed_one_joins_as_new` has the other side.

**Limit.** A removal that comes before any such answer looks just like one from before the start. The node then joins, as `--join` asks.
