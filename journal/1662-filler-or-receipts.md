# Filler or receipts, in a busy log's new files

**The problem.** `dense` recycles nothing in its first hour, and wrote 5,100 to 5,700 B for a message against a goal of 2,600. The three logs need 1,970 B, and checkpoints 300.

In a new file a sector that was never written holds zeros, and so may a damaged one. To tell them apart takes something durable before the batch, which is filler, or after it, which is a synced receipt.
[1450](1450-one-sync-for-each-batch.md) tried to do without both, and could lose an acknowledged batch.

| Option | Verdict |
|---|---|
| A parity sector for each batch | It mends one zeroed sector, but a zeroed page would pass for a tear. Not built. |
| Ask the file system for holes | Blocks may be allocated before their data arrives. Not built. |
| The next batch's header as the receipt | It saves a page, but each batch waits for a second sync that allocates. Not built. |
| `O_DIRECT` | It would save the rounding to pages, and send every read of recent history to the device. Not built. |

The other three were built, in the commit "Try switches for filler, pacing, writeback and later merges". These are runs of 8 s with 200,000 talking channels, too short for a merge, on a 32-core EPYC machine with under 0.01 cores stolen.

| | Written; to the device | p50 | p99 | CPU |
|---|---|---|---|---|
| Filler | 4,922 and 4,929; 4,700 B | 4.35, 4.38 ms | 8.6, 9.5 ms | 93, 93 µs |
| Receipts | 3,238 and 3,221; 2,940 B | 5.28, 5.22 ms | 10.9, 11.1 ms | 93, 95 µs |
| **Receipts, and batches 1.5 ms apart** | 2,944; 2,670 B | 5.02 ms | 9.4 ms | 86 µs |

**I expected the spacing to cost time.** It did not, presumably because fewer syncs also mean fewer steps and packets on eight busy cores.

The last row is chosen from 16 MiB a second on. It pays 0.7 ms at the median for two fifths of the bytes, which count for more on a network disk with a capped bandwidth. A quieter log keeps its filler.
**The goal is still missed.** Each batch writes its last page three times, and the inode.

A busy log with a long `history` stays in this state, since it recycles only files that are still cached. Hashes that the writer left at the end of each segment would lift that, and save 0.1 µs a message in `tokens`.
But a bit that rotted in the old file could then make a tear look like damage, so that was not built.

The switches for the trials are in `e5a84c1c`, and `194ca0b7` removes them.
