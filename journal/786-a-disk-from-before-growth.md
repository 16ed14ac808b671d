# A disk from before the cluster grew served, and was never rebuilt

**How it showed.** A tester of the operator's tools grew one node to three, and rolled its disk back to when it was alone, in `old-disk-from-before-growth`.
It gave stale reads and acknowledged sends at positions that were taken. When a peer proved it old it ended with "can't be rebuilt". Each restart began a later run, until
the disk passed for current and stopped shards. A copy from the time of two nodes, or from just after a salvage, also ended with that error.

**Cause.** The node judged by the old disk's own description, by which it had no witnesses to ask and too few others to rebuild from.

**Fix.** In both places it first looks for a later description. It asks the nodes that it names or knows of, and listens for members that call it. If by that description
two others have all that it has, it sets its disk aside and rebuilds. A node with neither `--join` nor `--peers` skips the look at its start, since its cluster cannot have grown.

**Tests.** `disasters::a_disk_from_when_its_node_was_alone_is_rebuilt_before_it_serves` and `disasters::a_disk_from_when_there_were_two_nodes_is_rebuilt`,
with the mutants `old-lone-disk-serves` and `old-disk-judges-its-own-rebuild`.

**Cost.** A single node with `--join` or `--peers` restarts 1 s later, or 2 s if it names another node. A node that cannot be rebuilt says so as much later.
Whoever restores a backup from before the growth must stop all other nodes first, as the instructions say, or the restored data is set aside.

**What remains.** A copy from when its node was alone still serves if no member is within reach during that time. Nothing on the disk or its command line tells it from a
single node that has never grown, and that one must serve. It now rebuilds as soon as a peer proves it old. [The guarantees](../docs/guarantees.md) already left this case out.
[850](850-a-lone-disk-that-nobody-reaches.md) shows why that cannot be fixed.
