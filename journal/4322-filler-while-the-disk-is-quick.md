# A busy log keeps its filler while the disk is quick

## The problem

`dense` fills new files, and [a busy log wrote no filler there](1662-filler-or-receipts.md). Each batch then takes two syncs, and batches are 1.5 ms apart. That saves bandwidth, even on a disk that has plenty to spare.

## The options

The settings took turns each second in random order, five times each, in two runs. Each cell has the median second of both. The host took 0.01 and 0.10 cores.

| | Median, ms | p99, ms | Commit, ms | CPU, µs | Written, B |
|---|---|---|---|---|---|
| Two syncs, 1.5 ms apart | 5.5; 5.4 | 13.3; 10.5 | 2.9; 2.9 | 93; 91 | 3,183; 3,084 |
| Two syncs, not spaced | 5.3 | 14.3 | 2.7 | 92 | 3,289 |
| **Filler** | 4.1; 4.0 | 10.6; 8.1 | 1.8; 1.7 | 94; 93 | 4,842; 4,758 |
| Filler, and clients served every 0.25 ms | 3.4; 3.4 | 11.5; 7.7 | 1.8; 1.7 | 97; 98 | 4,938; 4,655 |

Filler gains 1.4 ms, twice what 1662 found. Changing every second may overstate that, since whole runs without it had medians of 4.3 to 5.0 ms.

## The choice

A log is frugal only while its batches take 1.5 ms on average, or it is very busy. A disk whose bandwidth is capped slows down under the filler, and so gets none. That was tested with made-up durations, and not on such a disk.

**The cost is half as many bytes again,** while a log of 16 to 96 MiB a second grows into new files. Recycled files need no filler, so it ends once history is reclaimed as fast as it is written.

Only the last row meets the target of 3.5 ms. It costs 5% more CPU, whose target is missed already, so it was not taken.
