# One bad byte in a backup's records cost a shard

**How it showed.** The test of 2106 showed it. The same byte also stopped the restores of earlier backups, which read those records for what has been deleted.

**Cause.** A block has the only keys to its channels' extents, and the first has the shard's summary.

**Fix.** Each block is written twice. `verify` and a plain restore report damage in either copy, and all else reads whichever is intact.

**Cost.** Records take twice the room. The copies are adjacent, so a lost file or sector can still take both. The manifest has no second copy.

**Test.** `damaged_archives::one_bad_bit_in_the_records_costs_no_channel_and_undoes_no_erasure`.
