# A restart waited for old versions of sessions

## The problem

A restart took 200 ms after 30 s of traffic and 349 ms after 300 s, where the target is at most 1.5 times as long. We had put that down
to where in the checkpoint cycle the kill falls, without looking.

So we timed the parts, with 15 kills in 300 s of `dense` at half its size, on an 8-core EPYC machine that the generator shared.

| Part | Took | Grows with |
|---|---|---|
| Opening the index, and its catalog | 2 to 37 ms, mostly under 8 | tables, 10 to 32 |
| **Reading the sessions** | **16 to 127 ms** | **checkpoints since the last merge** |
| Listing the segments | 0.1 to 0.6 ms | segments, 26 to 180 |
| Reading the log, sorting it by shard, pinning its records | 13 to 99 ms | log since the last checkpoint, 6 to 71 MiB |
| Two round trips and two syncs with busy witnesses | 25 to 90 ms | nothing |

The guess was wrong. Only the listing grows with uptime, and it is nothing. The largest part followed another, slower cycle: every checkpoint
writes all 14,400 sessions anew, up to 24 checkpoints gather before a merge, and a scan reads every version. An early kill finds few.

## What we tried

| | Restart: least, median, most | First five, last five kills: medians |
|---|---|---|
| As it was (`ad085bd`) | 112, 200, 268 ms | 195, 216 ms |
| 1. Look up each session that the summary lists (`b14cf24`) | 86, 119, 184 ms | 119, 119 ms |
| 2. And a checkpoint every 64 MiB, not 128 | 91, 141, 178 ms | 141, 157 ms |

1. A lookup stops at the newest version, so sessions now take 20 to 35 ms wherever the kill falls. It changes nothing in a running node.
2. Halving the one constant halves the log to replay, but the witnesses' part varies by more than that gains. In `dense` it cost 2 to 4%
   more writes, for the same CPU and about 8 B less for a replica. We left it.
3. The exchange with the witnesses seemed to take either 30 or 80 ms, which suggested that it waits for a beat or a redial. A trace of
   each step showed no such wait: the other two nodes are taking over the dead one's holds, and their turns are long.

## What is left

Single restarts still differ by up to a factor of two, at any uptime, so compare medians of several. A node serves before it has applied its log.
That takes about 3 µs a call, mostly to load records into a cold cache: it ends up to 0.6 s after the start, and does not grow either.
