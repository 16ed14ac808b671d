# A busy log keeps the hashes of what it writes

## The problem

A file is recycled with [a hash of each old sector](1450-one-sync-for-each-batch.md), for which it was read again. That was two thirds of the reclaiming thread's time in `tokens`. Worse, a busy log recycled only files that were still cached.
The benchmarks' histories last seconds, so they never showed that. With the default hour, nothing is still cached, and every batch goes to a new file and takes two syncs.

## Options

In a recycled file the writer already hashed every sector that it wrote, to count those that equal the old ones. It now keeps those hashes, and makes them in new files too.

| Where they wait | Verdict |
|---|---|
| In memory | An hour at 150 MB/s has 4 GB of them, and a restart would lose them. |
| At the segment's end | Recovery requires that a closed segment ends with its last batch. |
| In the index | Merges would write them many times. |
| **In a file beside the segment** | Chosen. Reclaiming writes it, so the log's thread does no more IO. |

The file has a checksum and is never synced. If it is missing or wrong, the segment is read as before. Its name ends in `.sums`, so earlier builds remove it at their start, and no format's number changes.

Erasure removes the file before it zeroes anything. The hashes would be wrong, and would let someone with the disk confirm a guess at an erased sector. A start removes those of stripped segments, in case the removal was not durable.

**What is weaker.** A sector that has rotted unseen in the old segment no longer has its hash. If a crash then tears a batch, and that is the only sector that it missed, the start takes the tear for damage. That costs a transfer, and never a wrong answer.

## Results

`examples/log.rs` with three logs of 150 MB/s for 3 s, before and after alternately, in debug builds on 8 cores of a crowded machine. The host stole at most 0.11 cores. Its new last argument keeps segments for 2 s and drops them from the
page cache, which stands in for the hour.

| | Before | After |
|---|---|---|
| **Cached files:** CPU seconds | 6.7, 6.9, 6.7 | 6.4, 6.4, 6.3 |
| A batch's p50, ms | 0.43, 0.32, 0.29 | 0.42, 0.30, 0.38 |
| **Uncached files:** recycled, of 32 in each log | 0 | 19, which is all after the warm-up |
| A batch's p50, ms | 1.01, 1.02, 0.91 | 0.27, 0.36, 0.46 |
| p99 | 4.0, 3.8, 2.5 | 1.2, 1.2, 2.0 |
| Slowest | 42, 30, 22 | 4.1, 3.5, 7.9 |
| CPU seconds | 8.0, 8.0, 7.5 | 8.8, 8.7, 8.8 |

With uncached files the CPU rises, since this writer is not paced and makes two to four times as many batches. We did not run a whole broker, or a real hour. A node's first hour has nothing to recycle in any case.
