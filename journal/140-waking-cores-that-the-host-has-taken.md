# The soak's p99 is a chain of wakings

## The problem

A soak's last third must have a p99 within 10% of the middle one. [Two runs of three](078-the-soak-and-its-host.md) missed that, when the host took cores away.
We had shown that the two go together, and not how.

So we traced the scheduler for 3 s on a calm machine, and on one that was losing 0.7 cores.

| | Calm | Losing cores |
|---|---|---|
| Cores that wake from idle, a second | 15,000 | 11,400 |
| A timer is late by, p99 | 0.06 ms | 1.3 ms |
| A thread that writes to clients waits for an idle core, p99 | 0.06 ms | 0.9 ms |
| The engine is awake for, median | 0.43 ms | 0.79 ms |

The host takes its time when a core wakes, and a message needs about a dozen wakings in a row: four turns of engines, five around a follower's sync,
a thread that writes, and the generator twice. Our first guess had been the disk, but a write there went only from 0.07 to 0.16 ms. Nor is it the
threads that apply, which hardly run at this rate.

## How we compared

The host comes and goes within seconds, so whole runs can't be compared. In `790a653` a running node takes its options from the file that `RUNNEL_TRIAL` names.
We switched them every 4 or 5 s, in shuffled order, so that each figure in the table has at least three turns. [`scripts/stall-cores`](../scripts/stall-cores) is the
disturbance: a share of all wakings lose 1 ms on average. The table leaves out the seconds in which the real host took over 0.15 cores.
[`results/soak-trials.json`](../bench/results/soak-trials.json) has those too. Commas part the runs, all on one 8-core machine.

| | Cores, calm | p99, calm | With a tenth stalled | With a fifth |
|---|---|---|---|---|
| As it was | 1.95, 1.86, 1.77 | 11.2, 10.7, 10.6 ms | 16.2 ms | 19.7, 19.1 ms |
| 1. An engine with time to spare writes to clients itself | 1.79, 1.91 | 10.7, 10.6 | 17.4 | 19.1 |
| 2. A turn's lookups share one thread, and its reads another | 1.81, 1.97, 1.80 | 10.8, 11.1, 10.9 | 15.7 | 18.9, 19.2 |
| 3. A message that nobody has taken stays in memory a moment | 1.88, 1.80 | 10.4, 10.2 | 15.0 | 18.4 |
| 2 and 3, third run | 1.62 | 10.1 | | 18.9 |
| 1, 2 and 3 | 1.73, 1.62, 1.58 | 10.1, 9.7, 9.7 | 16.3 | 18.7, 18.7 |
| 4. A checkpoint's turns are kept apart | 1.90 | 11.0 | 15.6 | |
| 5. The engine spins between turns | 4.05, 3.92 | 11.5, 14.1 | 17.9 | 16.5 |
| 6. Turns 1 ms apart, not 2 | 2.23 | 8.0 | 34.3 | |
| 7. A finished sync begins a turn; in the second run with 1, 2 and 3 | 2.98, 2.71 | 7.1, 8.6 | 12.8 | 15.8 |

**None ends the dependence.** The first three together save a quarter of all switches between threads, but few of those lie on one message's way. Spinning
is flattered by this disturbance, which hits only cores that sleep. In four seconds each with three cores really gone, its p99 was 97 ms, against 44 as it was.

**Part of it is out of the broker's reach.** With a fifth of the wakings stalled on the generator's two cores alone, the p99 went from
10.7 to 13.4 ms, which is 26% more, in two turns. On the nodes' cores alone it went to 17.7.

## The choice

2 and 3 (`aad163f`), for their CPU: 8% less in the soak's trial, and in that of `churn`. A tenth of the soak's messages had been read back from disk, since a
conversation's first message often beats its attach. The price is 32 KiB for each shard that a node leads. A read that waits for the device holds up
those behind it for one turn, after which they get threads of their own.

1 adds work to [the thread that limits a node](061-beyond-one-engine-thread.md), and we had no machine on which to see what that does to `streaming` or `capacity`.

6 and 7 are [gathering](064-gathering.md) undone. With 7 the median falls from 6.8 to 2.0 ms, for half as much CPU again. That is a good bargain where cores are idle and syncs
are fast, and `dense` and `tidewell` have no CPU to spare for it.
