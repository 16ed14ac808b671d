# Transfers choked a narrow link

**Found by** a lead of an independent test of the core, and then by `a-rebuild-splices-two-copies` with its link left narrow.

**How it showed.** A node was rebuilt at 1.5 MB/s from each of two senders. It received 105 of its 140 shards, and then none for over two minutes, until the link was mended.

**Cause.** Up to 64 transfers share a link, but each judged its own wait. A chunk that stood in the queue was pulled again, and after 10 s its transfer began anew. Both put more into the queue than left it.

**Invariant.** A chunk is not overdue while those that were asked for before it are still arriving.

**Fix.** A node notes for each sender when its last chunk came, and when that had been asked for. A pull counts that as its own progress, unless the chunk was asked for well after its own, which shows that its own is lost.
The same rebuild then took 60 s. At 0.5 MB/s all 140 shards came within 180 s, though `cluster wait` did not end until the link was mended. I did not find out why.
Fewer pulls at once would have cost a large rebuild more readings of its senders' logs (entry 1842).

**What was left,** until [2503](2503-repeated-pulls-still-choked-a-link.md). An independent test of the fix found that at 4 Mbit/s from all senders together only 5 of 60 transfers end in five minutes, and at 8 Mbit/s half of 200 (`transfers-still-choke-a-narrow-link`).
Pulls are still repeated until the first chunk comes, and a sender forgets an export whose chunk waits for over 30 s. A node should probably begin no more transfers while chunks take seconds.

**Test.** `many_transfers_over_one_narrow_link_all_end`. Without the fix none of its 60 transfers ends, after 6,188 pulls.
