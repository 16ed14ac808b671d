# A restored node passed for a majority, and the salvage left it waiting

**How it showed.** Three nodes were restored from a snapshot, and then from a new snapshot that was taken a few seconds after that. The second or third
`runnel cluster salvage` named no shard, began only the control group anew, and left every shard without a leader. `b01cabf` does the same.

**Cause.** After a salvage a shard has one voter, and gains the others through its log. The snapshot's checkpoint was from before that. A node that waits for its
witnesses applies nothing, so it reported itself as the only voter, and the command saw a majority.

**Fix.** If the best replica's node is waiting and knows of fewer voters than the description has nodes, those nodes must have a majority too.

**Test.** `control::salvage::tests::a_restored_node_whose_checkpoint_is_from_when_it_was_the_only_voter_is_a_source`, with the mutant `salvage-trusts-unapplied-voters`.

**Cost.** A shard that really has one voter, on a waiting node, is salvaged too. That ends its holds and loses no message.

**Later.** [870](870-a-salvage-trusted-a-waiting-node.md) replaces this rule with a wider one: a waiting node's vote never counts.
