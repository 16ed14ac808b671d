# 862. Limits on many topics come late on a node with very many shards

This bug is open.

**How it showed.** A tester of the fix in [792](792-limits-on-many-topics-stopped-a-cluster.md) set `max_channels` on 250 topics of one node with 3,500 shards (`limits-take-turns-too-slowly`).
Births were accepted for 3.6 s beyond the limit, where two seconds are promised. With 1,500 shards it was 1.2 s, and with limits on eight topics 0.0 s.
That fix had also added a sentence to the guarantees which allowed any delay. It has been taken out.

**Cause.** A node makes 32,768 counts every 100 ms, one for each limited topic in each replica, and the topics take turns beyond that. A beat carries as many.
A node that has no other dealings with a seat beats with it only once a second, so by reading, its counts are ten times as late.

**Options.** These were weighed, and none was built:

- *A higher bound.* The bound is what keeps a beat within a frame, and the node serving.
- *Changed counts first.* That would pass the case. But every send changes a count, so sends that are spread over more pairs of a topic and a shard than a beat holds would wait as they do now.
  The turns would have to stay as well, for expiry and for lost beats.
- *One sum for each topic from each node.* That would always fit. But a seat could no longer keep each shard's last count through a failover, which is what stops a failure from lifting a limit.

A whole fix needs sums that are kept up as entries are applied, and a way to hand a shard's part from one node's sum to another's.

**Test.** `limits-take-turns-too-slowly` is expected to fail.
