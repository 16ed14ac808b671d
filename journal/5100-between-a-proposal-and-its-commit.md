# Between a proposal and its commit

## The question

On forty machines a message waits 40 ms between its proposal and its commit, where a round trip and a sync take 4. On one machine it waits 2.7 ms, so the rest comes from what only many machines have:
tunnels, hosts that take their cores, and 12,000 connections. Six machines had half of the wait at the same rate for each node, so it takes the forty, with thirty for the load.

1. How much of it is the leader's socket, the tunnel, the follower's socket, its steps and its sync?
2. Does replication wait behind clients' traffic, or behind the workers' own pacing?
3. What does each of the node's intervals cost, when it alone is changed?

## The answer

**Over half of it is a queue in the machines' tunnels, and the clients' small packets make that queue.** Replication waits behind them, but in the tunnel and not in the node. A message crosses the queue four times.
An echo of 200 small writes a second, beside the load, had a median round trip of 23 ms. On idle machines it has 2.

## Method

It is that of [4020](4020-where-the-time-goes-on-forty-machines.md), with a build without link-time optimisation. `26719d7e` has the timers, and switches that all processes change together every 5 s by the time of day.
So one run alternates up to ten settings on the same machines, under nearly the same steal. The first second of each turn is left out. **Two turns of one setting mostly differ by 1 to 3 ms,** where two runs used to differ by more than most trials gain.
Each table here and in [5101](5101-writes-are-spaced-while-packets-queue.md) is one run with two or three turns of each setting, unless it says otherwise. Compare only within a table: the plain median was 75 ms on one set of machines, and 60 on the next.

## The parts

These are the median node's means, by bytes. The columns are of different machines, with 0.25 and 0.36 cores stolen from the mean node.

| ms | Before | With 5101 | The least | How it was timed |
|---|---|---|---|---|
| The leader's queue | 0 | 0 | 0 | An entry is written to its links in the step that proposes it. The sampled links had no unsent bytes. |
| The follower's socket | 2.8 | 1.9 | 0.1 | From the kernel's stamp on the first unread byte until the read |
| Its log's queue, and its sync | 2.9 | 2.4 | 1.1 | |
| Its steps, before and after that | 4.7 | 2.7 | 0.2 | From the append until the answer, less the log |
| The leader's socket | 2.8 | 1.9 | 0.1 | As above |
| **The tunnels, both ways** | **17.8** | **5.3** | 2 | The rest. TCP's own round trip on busy links was 17 to 24 ms before. |
| **From the proposal to the commit** | **31.0** | **14.2** | 3.5 | |
| The echo between the load and the nodes | 23.5 | 8.4 | 2 | |

A commit needs only the quicker follower, and the parts are means of both, so the tunnels' share is if anything higher.

## Wrong guesses

| Setting, by itself or with the row above it | Median, ms | Commit, mean of all nodes |
|---|---|---|
| Plain | 75.0 | 30.8 |
| Workers never pace their steps | 75.5 | 32.6 |
| That, and they and the log ask the scheduler for slices of 0.1 ms | 76.0 | 31.7 |
| No pace, and the shards' worker and the log at a niceness of -10 | 72.4 | 26.6 |
| No pace, and a leader sends at once to one follower only | 74.4 | 29.9 |
| No pace, and workers may use the core that takes the interrupts | 73.6 | 30.1 |
| No pace, and the node serves its clients every 8 ms | 70.5 | 25.4 |
| **That, and clients write to a node at most every 8 ms** | **57.8** | **19.4** |

I had expected the workers' own pace, which is up to 4 ms when they wait for a core, or lost packets. A node repeated about 4 of its 90,000 segments a second.
The workers do wait for a core for 0.3 of their time, beside a whole idle core. The tunnel has 276 threads in another control group, so no priority of the node's helps against them. A profile of a node is flat: no function has over 4%.
