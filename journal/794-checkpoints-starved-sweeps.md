# 794. Checkpoints starved sweeps

**How it showed.** A tester of the core suspected it by reading. In `checkpoints-starve-a-sweep`, clients keep a slow disk busy, and after 60 s a recount had counted none of 2,000 channels.
A pool's search for unread channels would stand still in the same way.

**Cause.** A sweep discarded each page of the index that a checkpoint had overtaken, since a record in it might be outdated. Checkpoints come every 5 to 10 s, and ten times as often on a nearly full disk.
A sweep no longer waits behind clients' reads, but a page can still take longer than that.

**Fix.** No page is discarded. An outdated record has changed since the sweep began or was unsaved then, so the caller has had its news. For a recount, a restamping or an invitation it costs a needless command or reminder at worst.
In a pool it would overwrite that news, so the pool loads the channels of such a page into the table, and goes by what it finds there.

**Cost.** A pool looks up at most 256 records again for each checkpoint, in place of reading the page again.

**Tests.** `sweeps_end_although_a_checkpoint_overtakes_every_page` among the hostile tests, with the mutant `pool-sweep-discards-overtaken-page`.
`a_sweep_s_page_that_a_checkpoint_has_overtaken_hides_no_channel` guards the other side.
