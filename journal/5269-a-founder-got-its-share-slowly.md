# 5269. A founder got its share of 1,500 shards slowly

**Found by** the nightly case `heartbeat-outgrows-a-frame`, which missed its set-up ([4430](4430-the-other-half-of-the-cases.md)). So would any node that returns to such a cluster.

**Cause.** A node is handed one shard each 200 ms, so that its clients open them one by one. For 500 shards that is 100 s.

**Fix.** The gap is shorter if the node's share would otherwise take over 15 s. Each shard then has less of the load. Nothing changes up to 75 shards a node.

**Test.** `a_node_gets_its_share_of_very_many_shards_back_in_half_a_minute`.
