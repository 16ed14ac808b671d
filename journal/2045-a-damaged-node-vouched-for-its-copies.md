# A node that had kept damaged data called its copies sound

**Found by** an independent test of the fix for last copies: `a-damaged-node-vouches-for-its-copies`.

**How it showed.** Two nodes found damage while the third was down. One kept its data, and the other then counted on it, and set its own aside.

**Cause.** A node that opened its folder again forgot the damage.

**Fix.** It leaves the file `damaged` in its folder, and names no copies while that exists. The file goes when the index is set aside, or when the scrub has read all of it since the start.

**Test.** The case, which `scripts/test` runs.

**Cost.** After damage that was only in memory, a large index takes days to be trusted again. Meanwhile a full peer discards no copy, and a damaged one that reaches no other copy keeps its data.
