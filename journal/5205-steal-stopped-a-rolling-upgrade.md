# Steal on one node stopped a rolling upgrade

**Found by** an independent test of [5102](5102-a-node-with-steal-leads-nothing.md), which caused it. `cluster wait` never ended while a host took 30% of one node's cores, although every replica had caught up.

**Cause.** It required each shard's preferred node to lead, and that node now leads nothing for as long as the steal lasts. No operator can end that.

**Fix.** If the preferred node says that it is short of CPU, any of the shard's nodes may lead. That node must still keep up as a follower.

**Tests.** `another_node_may_lead_only_in_the_place_of_one_that_is_short_of_cpu`, and the case `steal-on-one-node-stops-a-rolling-upgrade`.
