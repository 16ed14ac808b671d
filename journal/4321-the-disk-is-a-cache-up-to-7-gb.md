# The benchmark's disk is a cache up to about 7 GB

[4054](4054-what-stands-between-three-nodes-and-3m.md) took the disk for one that sustains 1.3 GB a second, so that 3M messages would fit at 400 B each. This entry accounts for the bytes, and finds that the rate depends on something else.
All runs are of `tokens` on two EPYCs of family 25, with the timers and `trial/run.py` of the commit "Try accounting for every byte and tracing bad seconds".

## Where the bytes go

These are for one message on three nodes, at 2M a second. The totals are measured by counters and by thread. The parts of the log are counted from the encoding.

| | B |
|---|---|
| Bodies | 300 |
| A message's head: checksum 4, topic 1, marker and hash of the name 5, time 6, count of headers 1 | 51 |
| A row's head: tag, session, number, `awaited`, fingerprint 4, distance, handle 2, length | 43 |
| Commits, binds, sends with names, and the heads of entries and batches | 11 |
| **The logs' batches** | **405** |
| Pages that direct writes repeat or fill up | 7 |
| Checkpoints: contents 15.5, runs 14.5, records 6.5, the rest 5 | 41 |
| Merges | 10 |
| Hashes of sectors, and reclaiming | 7 |
| **In all** | **470** |

| Cut | Would save, B | Why it was not built |
|---|---|---|
| Heads packed more tightly | 12 | It changes the log and the links' packing, for 2.5%. |
| The name's hash as the checksum's seed | 12 | A repair and a listing could no longer check a message without its name. |
| Contents derived from runs | 15 | Reclaiming would have to read all runs to judge a segment. |
| No index for what is consumed before a checkpoint | 0 | It is history, and can still be read. |
| Rows grouped by session | About 0 | Most groups would have one row (4080). |

All of them together leave 431 B, which is 1.29 GB a second. **So 400 B is out of reach,** unless a checksum, the fingerprint or the locations go.

## What the disk does

Three bare threads wrote 1 MiB at a time past the page cache, and synced it.

| Files | GB a second |
|---|---|
| 3 GB, overwritten for 12 s | 3.3 to 4.2 |
| 3.75 GB, overwritten for 50 s | 3.3 to 4.2, after a first second of 2.7 |
| 3 GB, each removed and written anew | 1.4 to 2.2 |
| Growing from 3 to 9 GB, and then overwritten | 3.9 and 3.2 for two seconds, and then 0.5 to 2.5 for eleven |

I infer that the host keeps about 7 GB of written blocks in its memory, and beyond that makes the writer wait for a real device. The host can't be seen from here, and the threshold rests on that one run.
It fits the nodes. At 2M they hold 4.5 to 6 GB, and a batch takes 0.8 ms. At 3M they hold 6.2 to 8.7 GB, and get 1.06 to 1.13 GB a second. A slow disk delays checkpoints, and so reclaiming, so the files then grow.

Reclaiming every 100 ms and using the newest spare first held about a tenth less at 2M, and did not save 3M. It was not kept: it would tune the node to this host, and an unused spare would keep its old messages.
The check that is missing is 3M with a shorter history.

## The table

The times are in ms: the median, and then the slowest 1%. Each column is one run, and [4050](4050-where-the-time-goes-on-three-nodes.md) says how the limit is counted. The run at 3M was its machine's first, with the reclaiming above and no memory given back.

| Stage | The limit | 2M, 50 s | 2M, 20 s | 3M, 45 s |
|---|---|---|---|---|
| The generator's lag | 0.5 | 0.6; 2.4 | 0.6; 2.1 | 1.0; 50 |
| In the socket | 1.0 | 2.8; 7.3 | 2.7; 6.9 | 5.1; 153 |
| In the mailbox | 0.2 | 0.2; 2.1 | 0.2; 1.7 | 0.8; 19 |
| From the proposal to the step that applies it | 3.0 | 4.4; 17 | 4.1; 12 | 126; 836 |
| Of that, waiting for the log's next batch | 0.5 | 0.4; 4.9 | 0.4; 4.1 | 28; 235 |
| Of that, a write and its sync | 1.0 | 0.9; 8.0 | 0.8; 5.7 | 62; 473 |
| Applying, and waiting for the client's write | 1.5 | 2.3; 9.2 | 2.2; 8.0 | 12; 50 |
| The client's read | 0.5 | 0.6; 1.8 | 0.6; 1.4 | 1.0; 36 |
| **From send to delivery** | **6.7** | **12.5; 30** | **11.9; 23** | **3,342; not held** |
| The worst window's p99 | | 38 | 23 | 23M sends failed |
| For a message | | 7.9 µs, 469 B | 7.9 µs, 470 B | 5.1 µs, 483 B |
| Workers: computing; in the kernel; waiting for a core, of 17 to 19 | | 9.1; 4.3; 0.3 | 9.0; 4.3; 0.4 | 7.4; 1.6; 0.9 |
| Logs: running; waiting for a core, of 3 | | 0.8; 0.4 | 0.9; 0.4 | 0.9; 0.2 |
| Checkpoints; merges; reclaiming, in cores | | 0.8; 0.6; 0.2 | 0.8; 0.6; 0.2 | 1.0; 0.8; 0.3 |
| Cores that the host took | | 0.17 | 0.02 | 0.03 |

Three other runs at 2M had worst windows of 31, 27 and 24 ms, the last with the switches of the run at 3M.

## Why the slowest seconds were slowest

No second at 2M came near the 204 ms of [4295](4295-rows-zones-and-the-limits-of-the-machines.md), so those remain untraced. The worst here had 48 ms.

- **The device stood still for 20 ms,** for writes, flushes and discards alike, while the host took 0.3 to 1.0 cores. All three logs share it, so a quorum does not hide that. In two runs of three the worst seconds came after the 35th, which fits a host that writes back its cache after 30 s.
- **A worker's step took 15 to 25 ms.** Two fifths of such steps' time went into clearing fresh pages, since a node gives freed memory back after 250 ms and needs it again at the next checkpoint.

## What failed

| Commit | Guess | Result |
|---|---|---|
| "Have very busy logs begin their segments in turn" | Logs with the same entries begin their segments at the same moment, which takes 3 to 4 ms. | **Wrong.** Without it, 20 of 241 beginnings overlapped with another, and chance gives about 14. With it, 0 of 544 did, and 68 of 243 in a disturbed run. |
| "Keep freed memory while the log is very busy" | Fewer long steps shorten the tail. | **Not shown.** With no memory given back, workers had 2 page faults a second for 2,500, and 0.7 steps a second took over 8 ms, for 2 to 4 on the other machine. But the p99 stayed at 23 ms, and three nodes took 500 MiB more. The commit itself was not timed. |

## What stands in the way

1. **3M needs a disk that really takes 1.41 GB a second,** or one for each node. The workers use half of their cores' time in that run.
2. **The worst window at 2M is 23 to 27 ms on one machine, and 31 to 38 on the other.** The usual second has 20 to 25, so there is no slack for the host.
3. **CPU stays at 7.9 µs.** A third of the workers' time is the kernel's, as in 4054.
