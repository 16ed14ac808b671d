# A restored single node that had grown again let in the machines of its first growth

**How it showed.** It was found by reading, as what [1030](1030-a-lone-disk-overtook-its-cluster.md) leaves, and then reproduced. A single node is backed up and grows. The backup is restored and grows again, on other machines.
The first ones return. They have the same node ids as the new ones, and their records and descriptions were heeded.

**Cause.** A node that is alone names no run, so the two histories had twins only if it happened to restart in both with the same number.

**Fix.** A single node names its growth as it proposes the first admission, under a number that is the same in both branches. The name goes into the log ahead of that entry, so a crash cannot give one growth two names.
Two names prove a restore, as two names of a run do, and no link is made.

[908](908-the-restore-of-a-single-node.md) rejected such a proof, lest an old copy that grows stop a sound cluster. But it takes two peers to stop a node, and without the proof the two histories are mixed.

**Cost.** A growth takes one of the 512 runs. Old machines that reach only the first node are refused but do not stop, and two of them can go on serving clients that reach them.

**Test.** `disasters::a_restored_single_node_that_has_grown_again_refuses_the_machines_of_its_first_growth`, with the mutant `restored-single-node-grows-unnamed`.
