# A snapshot that was restored twice gave out the same numbers

**How it showed.** In `snapshot-restored-twice`, a channel that was born after the second restore began at the same position as one that was born after
the first. A running client got no send through any more, while status said healthy.

**Cause.** A salvage began the generation after the one in the description. Both restores started from the same description, so they began the same
generation. The client had seen higher terms and versions in the first, and took everything in the second for old news.

**Fix.** No disk remembers the first restore, so the order has to come from outside. A generation's versions, terms, lives, tokens and sessions
now start from the time of the salvage in microseconds. That stays exact in JavaScript until the year 2255, and is above all earlier numbers unless a shard
has given out a million a second. If the clock is not even past the description's own generation, the salvage adds 2^40 as before. A lease's generation
can no longer be read from its token, so the shard's summary notes the token at which it was salvaged.

A random generation would have made the numbers differ, but not rise.

**Test.** `control::salvage::tests::a_snapshot_that_is_restored_again_counts_from_above_all_that_followed_it`, with the mutant `salvage-counts-from-the-snapshot`.

**Cost.** One more field in the summary, and two more bytes for each life, token and session after a salvage. A second restore relies on the restored node's
clock being later than the first one's was.
