# Stopped shards that no metric counted

**How it showed.** Once, on an overloaded machine, `runnel_stopped_shards` was 0 on every node while shards had stopped (C33 in [the list](../tests/audit/PROMISES.md)). The simulator now
requires that some node's metrics count a shard whenever status has called one stopped for 10 s. Four of the first thousand seeds with lasting faults failed that.

**Cause.** A node that lacked witnesses was not trusted to know whether its shards had leaders. If every node lacked them while all heard each other, as when witnesses are
seconds late, each node took its shards for `unseen`, which the metric does not count.

**Fix.** Such a node's word counts if it hears the other voters.

**Test.** `the_metrics_count_a_shard_whose_nodes_all_hear_each_other_and_lack_witnesses`.

**Cost.** None.

**What is not known.** The audit's run left too little to show that this was its cause. A node whose engine gives no status within 2 s leaves the metric out, and reports the state `stuck` instead.
