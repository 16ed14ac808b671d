# A shard of tiny messages was never copied from a cold disk

**How it showed.** A tester of the core found it. In `tiny-messages-never-transfer`, reads take 0.5 ms and a node's disk is replaced. After 183 s it had received 441 bytes, and the shard could not be read meanwhile.

**Cause.** A chunk was bounded only in bytes, and each message is a read. So one chunk took longer than the receiver's 10 s, and the transfer began again for ever. Each repeated pull also took a thread, which waited for the first.

**Fix.** A chunk also ends after 250 ms, by a clock that the node gives the store. A pull whose chunk is being made gets no second job. The case now rebuilds in 35 s.
To count each read as some bytes would have made chunks small on warm disks too, and so transfers slow over long round trips.

**Tests.** `a_chunk_from_a_slow_disk_ends_in_time_however_small_it_is` and `a_pull_that_is_repeated_while_its_chunk_is_being_made_gets_no_second_job`, with the mutants `transfer-chunk-takes-any-time` and `transfer-repeated-pull-takes-a-thread`.

**Cost.** One reading of the clock for each item. The simulator's store has a clock that stands still, so it does not reach this.
