# An old disk passed the witnesses of a node that had been given up

## How it showed

One of 200,000 histories of the witness model, seed 122741, ended with a disk that began a run without a write that had been witnessed.

1. Node 1 is taken for dead and loses its shards. Its witnesses change from nodes 2 and 3 to nodes 2, 4 and 5.
2. It returns with an empty disk and the first description, which nodes 2 and 3 still have too. It makes replicas, and excuses node 2.
3. It hears of the newest description, in which it has shards again. It keeps its replicas, and writes to them.
4. Its disk is rolled back to step 2, and it starts on the word of node 3.

## The cause

The witnesses of a dead node without shards are replaced in one step, and the former ones are not told. That is safe only because the node
deletes its replicas when it hears that it has no shards. A node that missed those descriptions never did, so a replica lived under two sets of
witnesses that had made no handover. The excuse only made the history shorter: any former witnesses that are out of date would do.

## The fix

The description keeps, for each member, the version in which that last happened: `emptied_version`. A node whose log knows only of an earlier
version deletes its replicas, as it would have if it had seen every description. A copy from before then has replicas that no shard counts.

## The test

`a_copy_from_before_a_node_was_given_up_cannot_start_on_a_former_witness_s_word` plays that history, and the mutant
`witness-given-up-node-keeps-its-replicas` puts the bug back.

## The cost

A member's description has one more field.
