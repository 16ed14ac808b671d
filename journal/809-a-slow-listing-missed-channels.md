# A slow listing left out living channels

**How it showed.** The tester of [602](602-eras-piled-up.md) found it. In `slow-listing-misses-channels`, a listing lacked 256 of 500 channels.

**Cause.** A listing judged the copies of records that it had taken at its start by the present settings. Meanwhile the records had been written again, stored and evicted, and the copies' era had been forgotten. An `idle` that ran out could do the same.

**Fix.** If a checkpoint has come since the start, and a copy seems to have expired, the page is read again.

**Test.** `a_listing_that_a_checkpoint_has_overtaken_hides_no_channel`, with the mutant `reads-listing-trusts-a-stale-copy`.

**Cost.** A page that has expired records, and always takes longer than the time between checkpoints, ends at its deadline as unavailable. [816](816-a-busy-listing-never-ended.md) has since removed that.
