# A snapshot's original disk is not recognised as having missed the restore

**How it showed.** A tester of the restores found it, in `snapshots-own-disk-returns`. If the node had not restarted since its snapshot, its original disk gets links after the restore. It is then proved old, and is set aside, kept and rebuilt,
or it stops as `replaced`. It should stop as `undone`. The tester could not make it harm another node.

**Cause.** A history shows only the marks of other nodes, and no empty disk stood in for this one.

**Why it is open.** The node could show the mark at which its own disk started. But a salvage's source that crashes before its run's name is durable could then pass for the other branch, and stop for good.
That would be worse than this bug, so the change needs a fault test of its own first. It was not tried.

**Test.** The case is expected to fail.
