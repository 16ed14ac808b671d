# A long read passed for a hung disk

**How it showed.** A tester of the core found it. In `long-read-is-taken-for-a-hang`, reads take 8 ms. A backlog of 600 messages was never delivered, and shards changed leaders 93 to 140 times in a minute.

**Cause.** One job reads up to 1,000 messages, and a job of 3 s counted as a hang. The node handed its shards over, and the next leader began the same job.

**Fix.** A read or a listing pauses after 100 ms, and joins the queue again with what it has. Each part counts as progress. To answer with the part would be simpler, but callers rely on a page ending only at its limits.

**Tests.** `a_read_or_a_list_on_a_slow_disk_pauses_and_gives_the_same_in_the_end`, with the mutant `reads-never-pause`, and `a_long_read_that_makes_progress_is_no_stall_until_it_hangs`.

**Cost.** One reading of the clock for each message that is read from disk.
