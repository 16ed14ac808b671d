# The first node was the only witness of both joiners

**How it showed.** [The eighth check](1000-the-eighth-check.md) killed a single node just after it had grown to three, and nothing was committed until it returned (`death-just-after-growth`).

**Cause.** A joiner's first witnesses are chosen among the nodes that serve, so both joiners got only the first node. Witnesses were changed only after all of a node's moves, in a calm cluster.

**Fix.** A node with one witness changes them as soon as it can have more. The change takes the same two steps as any other, and needs the old witness too.
No move begins until it is over, since a small shard could otherwise have its three voters first. A node takes a replica only when it knows of the move, and so of the change.

A change that cannot end, because the node or its witness is away, holds no move up.

**Cost.** Growth to three begins two changes of the description later.

**Test.** `members::a_single_node_can_be_lost_as_soon_as_its_shard_has_three_voters`, with the mutant `witness-second-comes-late`.
