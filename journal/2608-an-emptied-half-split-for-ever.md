# A half that a salvage had emptied split for ever

**Found by** an independent test of the operator's tools. The fix that salvages both halves from one old replica caused it.

**How it showed.** The survivor logged `splitting` every few milliseconds, and that shard never served.

**Cause.** An empty replica covers all hashes, so it took its upper neighbours for children that it had inherited. A replica applies no split until it has been narrowed, and a salvage narrowed only those with a copy.

**Fix.** A leader that is about to split first narrows its shard, if that is due. This also mends shards that were salvaged earlier.

**Test.** `an-emptied-half-splits-for-ever-after-a-salvage`.
