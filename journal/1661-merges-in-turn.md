# Merges in turn, and writeback without syncs

This continues [196](196-the-index-is-synced-in-pieces.md) and [1660](1660-what-a-stream-costs-the-index.md). All runs were on a 32-core EPYC machine with one disk for three nodes, and 1.2M channels.
The commit "Try switches for filler, pacing, writeback and later merges" has the switches.

## The index's syncs slowed the log's

A checkpoint took 190 to 270 ms, of which less than half was CPU. Its table was synced after every 256 KiB, and so was each merge's. That is about 700 flushes of the device a second in chat.

`posix_fadvise(DONTNEED)` on the newest piece starts its writeback and returns. These are single runs of chat at 400,000 a second, with under 0.03 cores stolen.

| | A checkpoint | The logs' batches a second | p50; worst p99 | CPU |
|---|---|---|---|---|
| Sync each piece | 275 ms | 1,980 | 18.8; 41.2 ms | 44.9 µs |
| **Only start its writeback** | 120 ms | 3,130 | 13.1; 25.0 ms | 42.5 µs |

In `dense` it changed nothing: 5.5; 11.1 ms against 5.2; 11.1. On a disk that is slower than a merge, pieces can now queue up, to at most one table.

## Merges came together, and far too often

A shard's replicas see the same traffic, so the three nodes merged in the same seconds: 0.2 cores in one step of a run, and 1.6 in the next.

| Option | Result |
|---|---|
| A random threshold | The nodes would still meet by chance, in about half of their merges at 2M a second. Not built. |
| A token that the nodes pass on | It needs a protocol, and a rule for a node that is down. Not built. |
| **Turns by node id and wall clock** | Chosen. A wrong clock costs only the benefit, since a node that is far behind or short of room does not wait. |
| Merge at 48 tables, not 24 | 0.85 to 0.75 µs, and no fewer bytes. A replay's lookups would also ask twice as many tables. Dropped. |

**I had expected the last option to halve the work.** It could not, because the threshold was hardly ever what began a merge. After each merge the tree was asked again, in case a lower level had overflowed.
It merges the newest tables once there are twelve, and a busy node had added that many meanwhile, half of them tiny ones from reclaiming. So all records were rewritten every few seconds.

The tree is now asked again only if a level has overflowed. A node's turn comes once in 12 s, which also makes merges rarer at the highest rates, and reclaiming gathers segments for 0.7 s.

Two later runs of `tokens` at 2M a second each lasted 9 s and killed a node. Checkpoints, compaction and reclaiming took 0.47, 0.19 and 0.16 µs with 593 B written, and 0.48, 0.06 and 0.14 µs with 559 B.
Both were shorter than a round of turns, so they understate compaction. No run has lasted 60 s.

The switches for the trials are in `e5a84c1c`, and `194ca0b7` removes them.
