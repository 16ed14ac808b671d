# A rebuild in two waves, with runs in place of moved entries

**The problem.** `cold-rebuild` had reached 133 MB/s of its 300, and 64 of 100 with slow reads ([1471](1471-a-rebuild-in-the-logs-order.md)). [Waves of 16](1663-a-rebuild-in-waves.md) had not been timed.

**The roofline.** The three nodes share a disk of about 2 GB/s. Two readings of a log of 12 GB and one writing take 18 s, which is 550 MB/s of bodies. Five readings take 36 s, so waves of 16 could not meet the goal.

A profile of a small rebuild showed what else stood in the way:

| Cause | Change |
|---|---|
| A wave reads its sender's whole log, however few shards it has. | A wave has all of one sender's shards. An interruption loses twice the bytes, but no more readings of a log. |
| The sender spent 2.5 µs on a message, nearly all under the scan's lock, as were its waits for the disk. That allows 200 MB/s at most. | Each export takes the next span, and reads and checks it outside the lock. |
| Each imported message had a moved entry. Merges took 1.7 µs for each at 0.6 GB, and take more with every level. A terabyte would have 2,000M such keys. | Locations wait in memory until they make a run or a record's tail. A conversation of 15 messages has one key for them, and not 15. |
| Two fifths of the importing thread went to fresh pages, and it synced after each MiB. | Messages share their chunks' memory, and a sync follows 4 MiB. |
| With a short `history`, an export made a dozen lookups for each message that had been reclaimed meanwhile. On machines of four cores that took 1.8 of them. | The first such message settles the channel's others, and the scan skips segments that have gone. |

## Figures

The changes were timed only together, once each, on 32 cores of an AMD EPYC. Its disk gave 67,000 random reads a second, against 111,000 in 1471, so the two are not comparable.

| `cold-rebuild` | Result | Stolen cores |
|---|---|---|
| 2.4 GB and 240,000 talking channels, with 0.5 ms for each read | 109 MB/s, a live p99 of 50 ms, every answer right | 0.02 |
| 10 GB | **Not whole after 51 s,** when my time limit ended the run. So it is under 200 MB/s. | 0.02 |

In the second, the disk moved 1.0 to 1.8 GB/s in most periods of 6 s, and none of the transfer's threads was full. From about 25 s on it also made 22,000 to 35,000 reads a second, and the threads that load records became busy.
I take that for the first wave's shards catching up and beginning to lead, with their index evicted. One of the seconds that were printed delivered only 44,000 of 60,000 messages, so **its live p99 probably misses the goal too.**
An earlier run, with 3.4 cores stolen, also reached its time limit and printed nothing.

## What failed

Reads hung on every replica that had come by a transfer. A leader holds a read back until the log is durable up to the addresses in the record's tail, and a kept segment's address lies above all of the log's.
The store's tests could not see that, and the simulator's seeds did.

## Not built

A last, partial run could have a key of its own, and leave records without tails. That would be one more key for each channel, and one more lookup for every read.
