# A listing on busy disks never ended

**How it showed.** The tester of [809](809-a-slow-listing-missed-channels.md) found it. In `busy-listing-never-ends`, a listing with expired channels ran into every deadline.

**Cause.** That fix read a page again whenever a checkpoint had overtaken it and a record had expired.

**Fix.** Such a record is judged as of the listing's start. If it had expired by then, any later life was born meanwhile and may be left out. Only a change of the topic's settings makes the page be read again.

**Test.** `a_listing_ends_although_a_checkpoint_has_overtaken_it_and_a_channel_has_expired`, with the mutant `reads-listing-begins-again-for-ever`.

**Cost.** A channel that expires during a slow listing may be in it, as the documents allow.
