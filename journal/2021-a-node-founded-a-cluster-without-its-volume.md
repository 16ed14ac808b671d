# A node founded an empty cluster when its volume was missing

**Found by** an independent test of operations: `a-bare-node-serves-without-its-volume`.

**How it showed.** A single node started before its volume was mounted. It denied an acknowledged message, and gave its position to another, which was gone when the volume came back.
Three nodes with `--peers` did the same.

**Cause.** A node without `--join` took an empty folder for a first start.

**Fix.** Only `runnel cluster init` founds a cluster, as was so for nodes with `--join`. Every other node on an empty folder waits, and says why.
A flag such as `--found` was rejected, since it stays in a unit file and brings the bug back. So was a mark outside the folder, which a new container lacks too.

That removed the founding from `--peers`, and the limits on the growth of clusters that had founded themselves. `--peers` now only names the founders, and never asks for admission.

A waiting node had a second hazard. If the volume was mounted under it and it then got a cluster, it overwrote the volume's identity. It now exits.

**Tests.** `refounding::a_bare_node_waits_when_its_volume_is_missing` and `founders_with_peers_wait_when_all_their_volumes_are_missing`.

**Cost.** One more command for every new cluster but `runnel dev`'s.
