# Long pages hid a read that hung

**How it showed.** The author of [814](814-paused-reads-all-ended-late.md) named it. In `hung-read-hides-behind-pages`, one read hangs while pages keep the other two threads busy. The node kept its shards, and the call failed after 10 s.

**Cause.** The broker sees only which reads end. It could not tell one that hangs from one that is queued behind the pages, and it must not count those, or any reader could move its shards.

**Fix.** Each reading thread notes when it begins a read or a listing. Four times a second the engine tells the broker the age of the oldest, and 3 s is a stall. The case now has its answer after 5 s.

A related lead was true by reading. One job for a follower read up to 512 KiB of entries one by one, and four such jobs could keep all three of the node's own threads from a sweep.
On a slow disk such a job now ends after 100 ms with the entries that it has.

**Tests.** `a_read_that_hangs_is_found_beside_long_reads_that_make_progress`, which now also gives the driver's report, with the mutant `reads-pages-hide-a-hang`. `a_read_is_timed_for_as_long_as_it_hangs`
checks that report. `a_slow_disk_gives_a_follower_a_few_entries_at_a_time` has the mutant `reads-entries-never-end-early`.

**Cost.** Two uncontended locks and a reading of the clock for each read job, and one reading for each entry that is read back. A follower that catches up from a slow disk needs a round trip for each 100 ms of reading.
