# 2213. A removed node kept deleted data

**How it showed.** It was a known issue: after `node remove` and `cluster erase`, the removed node's files had a purged channel's text.

**Cause.** The node stopped at once, and erasure asks only members.

**Fix.** A node that has served in this run, and learns that it has been removed, deletes its log and its index before it exits. A mark lets the next start finish that. It keeps its identity, so it is still refused. It deletes nothing if a salvage has come between, or if it has not served, since that folder may be the only copy of something.

**Tests.** The test of removing a node in `draining`, and the case `removed-node-keeps-deleted-data`.

**Cost.** None.
