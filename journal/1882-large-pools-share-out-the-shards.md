# Large pools share out the shards

**The problem.** Each member joined every shard, so 3,000 members and 4,096 shards make 12M memberships. Yet a pool of one must still reach every shard.

| Option | Verdict |
|---|---|
| The control group assigns shards | Not built. It would have to know every member, and lending would depend on it. |
| Members cover arcs of a ring, and a shard's seniors must join the next | Not built. A shard without a leader, or a few frozen members, break the chain. |
| **Members sample shards, and adapt to an estimate of the pool** | Chosen. A join says how many members it stands for, so any shard's sum estimates the pool. The broker keeps two sums, and decides nothing. |

Counting only members with room would send a saturated pool into every shard, at the worst moment. Counting all would leave shards to members that are stuck. So an idle member goes by the first, and a busy one by the second, and draws other shards every 30 s.

In the tests' model, 1,500 members on 1,024 shards leave each shard 16 to 160 members, where it had 1,500. A process test has 250 members on 256 shards. No large pool has been timed.
Coverage is by chance: at the least average of 32 members, a shard has none with a probability of e^-32. Below 128 shards nothing changes, so the simulator's seeds do not reach this.
