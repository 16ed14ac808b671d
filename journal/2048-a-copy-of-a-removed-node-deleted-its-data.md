# A fix made an old copy of a removed node delete its data

**Found by** an independent test of the core: `a-vouched-copy-of-a-removed-node-deletes-its-data`.

**How it showed.** Snapshots of two removed nodes were started out of reach, were vouched for, and acknowledged a message. When they heard of their removal, both deleted everything.

**Cause.** [2213](2213-a-removed-node-kept-deleted-data.md) took a disk that had served for the one that had been drained.

**Fix.** A node deletes its data only if its own last description before the removal gave it no shards. Otherwise it keeps the data, and warns.

**Test.** The case, which `scripts/test` runs.

**Cost.** A node that was cut off through its drain looks just like such a copy. It keeps its data, as one that was down does.
