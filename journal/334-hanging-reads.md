# A leader whose reads hung kept its shards

**How it showed.** In `hanging-reads`, the shards that one node led delivered no backlog, although each had two sound replicas.

**Cause.** Only slow syncs made a node hand over.

**Fix.** A node also hands over when one of its leaders' reads has taken 3 s, or a shard that it leads has applied nothing for that long although entries are
committed. The read is watched by the node and not by the leader, so the node gets no shard back while it hangs.

**Tests.** `a_leader_whose_reads_hang_hands_over_and_is_not_given_its_shard_back` and `a_leader_that_cannot_read_its_index_hands_over`.

**Cost.** A node whose reads merely queue for 3 s hands over too. One that can read its messages but not its index is tried again after a minute.
