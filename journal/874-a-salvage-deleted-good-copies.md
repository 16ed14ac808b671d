# A salvage after a loss of power deleted good copies

**How it showed.** The tester of [870](870-a-salvage-trusted-a-waiting-node.md) found it. In `salvage-deletes-good-copies`, five nodes lose power and two stay off. Every shard was cut down to one copy, and a message with a flipped bit was lost although two sound disks had it.

**Cause.** That fix counted no waiting node's vote, and after a loss of power all survivors wait.

**Fix.** Only a node that its witnesses have forgotten is distrusted. The rule of [472](472-a-restored-node-passed-for-a-majority.md) is back for the others. 870's case still passes.

**Test.** `waiting_nodes_count_towards_a_majority_but_lose_a_tie`.

**What is left.** A rolled-back survivor whose witnesses are all silent is trusted, as it always was. To the salvage it looks just like the survivors above. The command says so, and `salvage-trusts-an-unwitnessed-disk` is expected to fail.
And a forgotten node's sound copy is still deleted if another is chosen.

The distrust of forgotten nodes has since been undone too, as [870](870-a-salvage-trusted-a-waiting-node.md) says.
