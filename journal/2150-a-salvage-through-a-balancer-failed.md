# A salvage through a load balancer stopped sound shards

**How it showed.** An independent test of the operator's tools found it, with the case `a-salvage-through-a-balancer-stops-sound-shards`. The command ended with 1 after its order, and 0 of 60 channels then took a send.

**Cause.** It asked one node for its description with a client whose only server was that node, so nothing could relay.

**Fix.** `Builder::node_description` reaches the node as every other question for one node does. A survey had the same mistake, and uses it too.

**Cost.** None.

**Test.** `relays::a_salvage_needs_only_the_balancer_s_address`.
