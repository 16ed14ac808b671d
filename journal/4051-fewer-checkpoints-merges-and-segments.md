# Fewer checkpoints, merges and segments on a very busy node

## The problem

[At 2M a second](4050-where-the-time-goes-on-three-nodes.md), each node made over three checkpoints a second, merged for 4 to 6 s of every 12, and began eight to ten segments a second. All three go by sizes that were chosen for a tenth of that load.

- A checkpoint writes the record and a run of each of the 22,000 channels that stream, however few messages they have had since the last.
- A merge reads all of those, and rewrites the 1.2M records of level 1. Most of its new input is garbage by then.
- Beginning a segment takes about a dozen requests to the device, one after another. A commit needs two logs of three, so one that stands still is hidden. Two at once are not.

## The choice

| | Before | Now |
|---|---|---|
| A checkpoint is due after | 128 MiB of work | A second's work, within 128 to 384 MiB |
| The newest tables are merged at | 192 MiB, or 24 tables | Up to 576 MiB, if 16 times that is free, or 24 tables |
| A segment has | 32 MiB | 128 MiB, while the log writes 96 MiB a second and 8 GiB are free |

Nothing changes below about a third of that load, and no format changes. Segments stay short on other disks, because reclaiming needs twice a segment's survivors free.

## Measured

These are two runs in a row on one machine, with rows, at 2M a second for 30 and 36 s. They used the switches of the commit "Try slices of steps and rarer checkpoints", which allow a checkpoint 512 MiB.
The three changes were on together, but each has its own threads or calls. The host took 0.40 and 0.12 cores.

| | Before | Now |
|---|---|---|
| Checkpoints: cores | 1.20 | 0.95 |
| Merges: cores | 1.50 | 0.56 |
| Share of a log's time in beginnings of segments that took over 8 ms | 3.4% | 1.0%, nearly all in the bad seconds |
| Written for a message; discarded in a second | 515 B; 183 MB | 480 B; 71 MB |
| Median; the median second's p99 | 26; 55 ms | 17.7; 34 ms |
| Worst window's p99 | 62 ms | **524 ms**, from five bad seconds |
| Memory of three nodes | 2.9 GiB | 3.6 GiB |

**The costs** are that memory, and a restart at the peak that replays up to three times as much log. That restart was not timed.
