# A small read waited behind its client's replays, and replays waited until their deadlines

**Found by** a review of the journal, in [4342](4342-where-the-time-goes-when-a-zone-is-lost.md) and [4504](4504-short-reads-waited-behind-replays.md).

**Cause.** A connection's `read` and `list` calls shared four slots, whatever their lengths. A read was judged too late only when its turn came.

**Fix.** Each length has its own slots. Once a connection's reads have queued for 2 s, their pace says whether a new one could begin in time, and it is refused at once if not. Those that wait already are refused if twice that pace would not do.
Without the 2 s, one slow page would refuse a burst that the page cache then serves easily.

**Left.** A read that finds a free slot waits in the disk's queue as before. So thousands of clients with one replay each are still refused only near their deadlines.

**Tests.** `a_connection_s_listings_and_longer_reads_keep_no_shorter_read_from_the_disk` and `reads_beyond_what_the_disk_can_do_in_time_are_refused_at_once`.
