# After a salvage, too few copies looked healthy

**How it showed.** A tester of the operator's tools salvaged two of four nodes, in `too-few-copies-look-healthy`. Status said "is healthy" and named no shard, while shards had one copy
and later two. `runnel cluster wait` ended well, although neither node could be stopped.

**Cause.** A shard counted as whole if it was on all the nodes that it was placed on, and a salvage takes the lost nodes out of the placement.

**Fix.** A whole shard also has three copies, or one on each living node of a smaller cluster. Status lists the others, and `cluster wait` waits for them.
With two nodes at rest, both commands say that the cluster stops if a node does. `cluster wait` still ends with status 0 there, as for a single node: no wait would
bring a third copy, and scripts that grow or upgrade a small cluster need to know when it is at rest.

**Tests.** `a_shard_that_a_salvage_has_left_on_one_node_is_not_whole`, with the mutant `status-calls-one-copy-whole`, and `disasters::two_survivors_are_said_to_have_too_few_copies`.

**Cost.** A cluster that grows from one or two nodes is degraded until every shard has its new copies.
