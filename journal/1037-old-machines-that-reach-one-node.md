# Old machines that reach only a restored first node go on serving

**How it showed.** [1036](1036-a-restored-single-node-grew-again.md) left it. A single node is restored and grows again, while the two machines of its first growth still run. They know only its address. It refuses them, and they go on leading shards.

**Cause.** It takes two peers to stop a node, unless one shows a salvage.

**Why it is open.** One peer could be enough if it showed a later growth. But the two machines see just the same when they are the rightful cluster, and somebody has started an old copy of the first node and let a node join it.
One bad disk would then stop a sound cluster. The restored node's word that it has a peer proves nothing, since that is so in both cases.

**Test.** `disasters::machines_of_a_first_growth_stop_although_they_reach_only_the_restored_node` is expected to fail.
