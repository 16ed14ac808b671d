# 5361. Many changes that were too large together were dropped in silence

**Found by** reading. A tool put 300 KB of documents in a dict of its context. After an approval the dict was empty and the turn went on, though the manual says that it fails.

**Cause.** One lost change stood for the group. It had no digest of what the step had found, so a replay took its place for a shared one.

**Fix.** The group's first change stands for it, with its own place and digest.

**Cost.** A shared cache that changes by over 224 KiB during one step now fails that turn's replay on a server whose cache lacks that entry, as one large entry did already.

**Test.** `test_many_changes_that_are_too_large_together_are_refused`.
