# A stalled reader held back its feed

**How it showed.** A tester of the clients let an event stream's reader fall 32 MB behind and stop. A new reader at the stream's end then got a message after 8 to 10 s (`stalled-reader-delays-another`).

**Cause.** A node's readers of a channel share one feed, which goes at the pace of the fastest. A new reader joined the lagging feed, whose head could skip forward only if it had no other reader.
So it pulled the whole backlog through the feed, 64 KiB at a time.

**Fix.** A reader that is still beyond the head after two of the feed's answers moves the head to itself. The readers behind it then read for themselves, as after falling off the ring.
To skip at once would throw every reader off a busy feed whenever another joined, since a head is nearly always a little behind.

**Test.** `a_reader_at_the_end_does_not_wait_for_a_stalled_reader_s_backlog`, with the mutant `stalled-reader-holds-back-its-feed`. The case now waits for under 1 ms.

**Cost.** If a whole feed is more than a step or two behind when a reader joins, each of its readers makes its own follows until it has caught up.
