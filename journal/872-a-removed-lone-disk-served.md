# A disk from when its node was alone served after that node had been removed

**How it showed.** A tester of the operator's tools ([826](826-an-attack-on-the-operator-s-tools.md)) started such a disk beside the cluster, in `old-lone-disk-hears-and-serves`.
It gave stale reads, and acknowledged sends that the cluster never had.

**Cause.** The look of [786](786-a-disk-from-before-growth.md) ignored a later description by which the node could not be rebuilt. Nobody calls a removed node, so nothing stopped it later.

**Fix.** If the later description has removed the node, it ends with status 5.

**Test.** `disasters::a_disk_from_when_its_node_was_alone_stops_if_it_hears_that_the_node_has_been_removed`, with the mutant `removed-lone-disk-serves`.

**Cost.** None.

**What remains.** If the cluster has grown only to two nodes, or is still making its copies, such a disk serves until a member proves it old. Stopping at any later description
was rejected. The identity file is saved after the log, so a sound node that crashed just as it let the second one in would hear of a later description too, and never start again.

**Fixed since,** by [907](907-a-lone-disk-asks-its-second-node.md).
