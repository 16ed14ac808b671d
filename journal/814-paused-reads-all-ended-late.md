# Paused reads all ended together, and too late

**How it showed.** The tester of [804](804-a-long-read-passed-for-a-hang.md) found it. In `paused-reads-all-time-out`, none of 72 readers of pages was served in 60 s, where all had been within 28 s.

**Cause.** The rest of a paused read went to the back of the queue. All reads advanced together, and passed their deadlines together.

**Fix.** It goes to the front of its subject's queue, so subjects still take turns. Its parts count as progress for the reads that wait behind it.

**Test.** `a_job_that_has_paused_goes_on_before_its_owner_s_others_but_in_its_owner_s_turn`, with the mutant `reads-paused-job-goes-last`.

**Cost.** One read that hangs is not noticed for as long as long pages keep both other threads busy. [948](948-long-pages-hid-a-read-that-hung.md) fixes that.
