# 2219. A salvage's survivor kept its data when it was removed

**How it showed.** An independent test of the fixes salvaged from a node, grew the cluster and removed that node, which deleted nothing.

**Cause.** [Entry 2213](2213-a-removed-node-kept-deleted-data.md) compared the epoch of the removal with that of the node's start.

**Fix.** It goes by the last epoch in which the node has served.

**Tests.** The case `a-salvage-s-survivor-keeps-its-data`, which is among the sole tests.

**Cost.** None.
