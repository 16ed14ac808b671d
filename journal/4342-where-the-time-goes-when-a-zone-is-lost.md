# Where the time goes when a zone is lost

All runs had 32 cores of an EPYC that ran nothing else, with release builds. Each figure is one run unless a row has several. **No run had a violation.** No cluster was borrowed, so the largest size is `tokens-slice`:
six nodes of four cores at 450,000 messages a second, which is the target's rate for each node. The nodes share one disk, and have no real network.

*Before* is `c9859973`. *After* has the [shorter timeout](4340-a-steady-leader-is-given-up-sooner.md) and timers for long steps. Its runs of `tokens-slice` had only zones' faults, as in:

    runnel bench bench/scenarios/tokens-slice.toml --json --set measure=90s \
        --set 'faults=[{at="25s",do="pause",node={zone=3},for="12s"},{at="75s",do="isolate",node={zone=1},for="12s"}]'

## The table

| A zone is paused, with under 0.05 cores stolen | Before | After | The least | How that is counted |
|---|---|---|---|---|
| Followers give their leader up: half; the last | 280; 280 ms | 150; 150 ms | 100 ms | One heartbeat's period, which is also the lease |
| A shard's longest wait, of 12: the first; half; the last | 353; 370; 377 ms | 214; 222; 232 ms | 111 ms | That, two syncs of 1 ms for the election, and one message's 6 to 9 ms |
| So the election, reopening and sending again take | 73 to 97 ms | 64 to 82 ms | 11 ms | Those three were not timed apart. |
| That second's p99 | 319 ms | 180 ms | | |
| Each second's p99 while the zone is away | 13 to 16 ms | 14 to 41 ms | 9 ms | A calm second's |
| The worst of the three seconds from its return | 44 ms | 73 ms | 9 ms | The same |

The first column is the second's build with the rule switched off. The 90th percentile of shards was not kept, and lies within 10 ms of the last.

| A message's mean time, over a whole run of `c9859973` | ms | Its p99 |
|---|---|---|
| In the generator, at both ends | 1.2 | 1.4 and 0.9 |
| In the socket, and in the mailbox | 1.7 | 2.5 and 1.6 |
| From the proposal to applying it, with 1.0 for a sync | 2.7 | 9.6 |
| Waiting for the write to the client | 2.0 | 6.9 |
| **From send to delivery,** with the faults | **8.3** | **22** |

The nodes used 11 to 12 of their 24 cores before the fault, 8 of the remaining 16 while the zone was away, and 14 as it returned. So through the loss they mostly wait, and for the timeout.
The shards end within 20 ms of each other, so there is no long tail. The returned nodes had all 12 shards back within 23 s in three runs of three. I did not time that more closely.

**Why the last were last.** Beside the loss itself, bad seconds had three causes: [a worker on the disk's core](4341-the-core-that-takes-the-disk-s-interrupts.md), which is mended; syncs of 40 to 270 ms on several nodes at once,
mostly in seconds in which the disk discarded 130 to 800 MB; and, at the return, steps of 30 to 70 ms of CPU on a returning node, while the survivors' messages waited longer too. What those steps do is not traced.

## The targets

A figure in bold misses its target. A stall is the longest wait from one fault to the next, so the 549 and 311 ms are of later bad seconds.

| Scenario | Target | Before (cores stolen) | After (cores stolen) |
|---|---|---|---|
| `tokens-slice`: without faults | Worst-window p99 of 50 ms | Seconds of 226, 255 and 377 ms, so it is **missed** (0.0) | **77** over a whole run, before 4341 (0.0). In memory **54** (0.1). With 4341 **73** (3.3) and **211** (1.2). All with the zones' faults. |
| From 2 s after a node slows | 50 ms | 16, after a stall of 1,352 (0.0) | Not run |
| The stall at a zone's loss and return | 1 s | 367; 549, 553 (0.0) | 232, 237 (0.0); 252, 245 (0.1); 270 (1.0); 311 (1.2); 249 (3.3); 268, 373 (4.7); **infinite,** 848 (12) |
| The p99 from 2 s after the loss on | 100 ms, from 5 s on | 39; **172,** 30 (0.0) | 60, 39 (0.0); 21, 20 (0.1); **119** (1.0); **211** (1.2); 73 (3.3); 62, **191** (4.7); **2,523,** 87 (12) |
| Failed sends | 0 | 0 in two runs | 0 in six runs, and **11,998** (12) |
| `tokens-failover`: kill, pause, cut | Stalls of 500 ms, then a p99 of 100 | 124, 416, **545;** then 57, 56, 69 (0.0) | Not run |
| `gray-zone`: lost packets, slow syncs | | | Stalls of 1,606 and 200; then 73 and 88 (0.4) |
| `tokens-rolling` | Stalls of 200 ms | | 92 to 145 at six of its seven faults, and **276** in seconds with 4 to 8 cores stolen (0.8) |
| `tokens-bursts` | 50 ms | **103** (0.1) | 38 without 4341 (0.0), and **194** with it (5.2). Neither change explains the 38. |
| `tokens-hot-shard` | Its node is relieved | Three handovers, and a worst window of 23 (0.0) | Not run |
| `cold-replay` | A live p99 of 50 ms, and no failed replay | 38, and none failed (0.0) | Not run |
| `crowd-failover`, 3,000 clients | No delivery over 2 s late | 360 ms (0.0) | Not run |

`cold-rebuild` was not run, for lack of time. 10,000 clients need 30,000 open files, which is over that machine's limit. No scenario has the three runs that its target asks for, and forty machines were not run again.

## What stands in the way

1. **The host and the one disk.** With 1 to 3 cores stolen, single seconds reach 80 to 280 ms. With 12, sends fail.
2. **A slow node's first two seconds** have a p99 of 0.8 to 1.0 s, so that window's is 614 ms. The verdict takes at least 0.5 s. I left it, since a quicker one thrashed in [3696](3696-a-node-hands-over-when-its-input-waits.md).
3. **Lost packets** stalled shards for 0.6 to 1.6 s, and the mistaken election then raised the timeout to 800 ms. It stays there for an hour, in which 4340 gains nothing.
4. **The last 64 to 82 ms of a failover** are six times the least. On forty machines, whose links have long gaps, leaders will seldom count as steady.
5. **Replays queue without a bound.** `cold-replay` served 81 of the 100 MB a second that were asked, and the slowest 1% waited 21 s. A longer run would reach their deadline. Nothing refuses them at once.

Relief's restlessness and `a-returning-zone-delays-calls` were not worked on. Both need nodes that are short of CPU, which these were only when the host took it.
