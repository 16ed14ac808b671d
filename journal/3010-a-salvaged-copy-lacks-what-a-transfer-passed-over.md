# A salvaged copy lacks what its transfer passed over

**Found by** an independent test of the fix in [3105](3105-a-transfer-took-the-upper-half-for-deleted.md), as `a-salvage-after-a-transfer-never-regains-its-copies`, which is expected to fail. That fix did not cause it.

**How it showed.** A node copied a shard while channels were deleted, and the other two were lost before it had the log of those deletions. After the salvage, every transfer from it began again, five times a second, and every backup failed with a false cause.

**Cause.** An export leaves out a reclaimed message without a tombstone, since the receiver gets the later log too. A salvage takes that log away, so the copy's records hold messages of which it has no trace.

**No fix was tried.** The export could send a tombstone for each message that it passes over.
