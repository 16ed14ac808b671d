# Two fifths of a node's memory are the allocator's

## The problem

After [four attempts](062-what-stays-in-memory.md) `dense` was at 274 B for a channel replica, against 256. We had looked only at what the broker keeps.
An allocator that counts showed a node with 355 to 390 MiB in use between checkpoints, 430 to 540 at their peaks, and about 700 resident.

## Options

`dense`, one run for each figure. The figure is the highest second, and repeats differ by 10 B. On 8 cores the generator shares them, so only the EPYC's p99 means anything.
Its runs were in this order: 1, 4, 5, as it was. Their CPU fell from each to the next, 82 to 69 µs, which we take for the host; on 8 cores all took 56 to 64.

| | 8 cores | 32-core EPYC | Its worst-window p99 |
|---|---|---|---|
| As it was | 266 B | 273 B | 15.8 ms |
| 1. A checkpoint's writes get their room at once, not by doubling (`5e7170e`) | 261, 261 B | 268 B | 25.2 ms |
| 2. That, and a checkpoint every 64 MiB | 257 B | | |
| 3. The first, and a 32nd of the cache for unheld channels, not a 16th | 247 B | | |
| 4. The first, and huge pages may be split (`MIMALLOC_ALLOW_THP=1`) | 242 B | 244 B | 65.3 ms |
| 5. The first, and freed memory goes back after 250 ms, not 4 s | 256 B | 260 B | 20.0 ms |
| 1, 3 and 5 together (`41a1f36`) | 254, 265, 254 B | | |

## The choice

1, 3 and 5. The fourth gains most, but had a bad tail, as going without huge pages had before. The second costs writes. The price of the third is an index
lookup, beside the sync, for a message to an unheld channel when more than about 225k of them are in use.

Together they gained less than their sum, and the target is met only in some runs. Other changes to the broker landed between those runs, and were not measured apart.
