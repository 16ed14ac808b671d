# An idle cluster writes the time, and lets go of its records

## The writes

`idle` was charged 337 KiB/s with 12M channels and 148 with 12k, so something seemed to be written for each channel.

Nothing is. A quiet shard appends the time, since the disk is reclaimed by the log's time, after pauses that double from a second to an hour.
The scenario measures from 60 to 120 s after the preload, and so catches the round at 64 s. In a run of nine minutes there were rounds at about 64,
128, 256 and 512 s, and nothing in between. One round, in three pairs of runs on 8-core machines:

| | 12M channels | 12k channels |
|---|---|---|
| Entries, checkpoints, records | 480, 80, 0 | 480, 80, 0 |
| Log | 1.15, 1.11, 1.27 MB | 1.39, 1.40, 1.41 MB |
| Index: summaries, which list the sessions | 286 kB | 112 kB |
| Charged by the system | 9.3, 18.5, 12.9 MiB | 9.9, 10.0, 10.4 MiB |
| At the device, last pair | 6,896 writes, 30.1 MiB | 7,682 writes, 20.8 MiB |

Of the 30.1 MiB, 13 came at one moment and were not charged to any node. We did not find whose they were.

So we hand the system less with 12M channels, and are sometimes charged more: the log's threads were charged 2.1 times the bytes that they wrote in one run and 4.7
times in the next. In the nine minutes, on a busy machine, it was 340 KiB/s against 129, for 6.7 MB of log against 9.0. We suspect large pages of the file system's cache, which count whole
when one block is dirtied, and had not shown it; [later we did](146-pages-of-a-former-life.md).

We could start the pauses at a quarter of the shortest `history`. The scenario would then write nothing, but only because the round had moved out of its minute, and
a quiet shard's segments would be reclaimed later. We left it.

## The cache

The clock hand moved only as entries were applied, so a shard that fell quiet kept its records for good. It now also makes one round in `cache_age`
by itself (`85e3ae3`). With 12M channels 15M records left in those nine minutes, and 174 MiB stayed, which is the leaders' held channels.

Resident memory fell much less, from 9.0 to 8.2 GiB. Meanwhile the scrub fills the index's cache, 64 MiB on each of 40 nodes, and the allocator gives back only whole
huge pages. Letting it split them helped a little: at 3.6M channels memory fell by 7%, against not at all. We did not take that, for [its p99](079-the-allocators-share.md).
The evictions cost about 0.05 cores over all nodes while they last.
