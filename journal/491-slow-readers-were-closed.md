# The limit on unread answers closed honest readers

**How it showed.** 300 servers of one subject each asked for 10 MiB, and began to read 6 s late. 140 of them were closed (`slow-readers`).
The fix in [402](402-limits-only-for-each-connection.md) had caused this.

**Cause.** Deliveries pause at 1 MiB for each connection, but that was checked only when a read began. Sixteen reads may be under way, and all of their
results were queued. So 300 slow connections held more than `--max-buffered-bytes`.

**Fix.** Once an eighth of that limit is in use, a connection that has 256 KiB unread gets no more, and a result for a connection without room is dropped. The hold
or follow takes another turn when there is room. All 300 servers now get their answers, from a node of 156 MiB.

**Test.** `shares::a_slow_reader_is_not_sent_all_that_was_read_for_it_while_buffers_are_short_and_gets_it_later`, among the hostile tests.

**Cost.** While buffers are short, some messages are read from disk more than once. The answers to `read` and `list`, four at most for each connection, are still queued.
