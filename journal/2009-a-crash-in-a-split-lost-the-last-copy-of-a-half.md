# A crash in a split lost the last copy of a half

**Found by** an independent test of [2003](2003-a-survivor-deleted-the-last-copy-of-a-half.md): `a-crash-in-a-split-loses-the-last-copy-of-a-half`. The two cases are also the tests.

**How it showed.** As there, if the survivor had died with the split in its log and had not started the child.
Without a drain, that fix had even caused a loss: it had the lower half salvaged from another node, which deleted this replica, and the upper half began empty (`a-salvage-empties-the-half-that-it-promises-to-keep`).

**Cause.** That fix passed over such a replica, since applying the split would have left it with the lower half.

**Fix.** A replica whose state still begins below its own shard's hashes passes over splits, which are its ancestor's. Every replica of that shard decides alike, also one that gets an early checkpoint by a transfer.
Looking ahead for the entry `Narrow` would not have, and cutting the log would have dropped committed entries. A replica that has moved away, and knows its split to be committed, makes it before it passes on its id.

A founding shard's summary has no bounds until it splits. My first version forgot that, and the existing tests of splits failed. That also showed that 2003 could take an unrelated shard for an heir, so both searches now check the lineage.

[2010](2010-a-logged-split-dropped-a-grandchild.md) and [2011](2011-a-salvage-before-a-splits-checkpoint.md) have what this left open.
