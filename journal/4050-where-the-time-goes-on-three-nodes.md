# Where the time goes on three nodes

## The problem

`tokens` had a median of 20 ms and a worst-window p99 of 78 to 287 ms, and nobody could say where a message waited. Nodes now time [seven stages](../docs/reference/benchmarks.md) for each batch, and the benchmark reports them.

## The method

```sh
runnel bench bench/scenarios/tokens.toml --set stages_each_second=true --json
```

Three nodes share 22 cores and one virtual disk, and the generator has 10. The build is `388f9cfb` with the timers, and each column is one run. `trial/run.py` of the commit "Try direct writes, sockets' workers and intervals" read
each thread's times from `/proc`, traced the block device with `perf`, and logged every call to the disk and every step of over 8 ms.
**This machine was an EPYC of family 25, and slower than those of [3995](3995-the-peak-and-the-groundwork-of-rows.md).** Its best periods had a median of 21 to 24 ms, where those had 19 to 21 for whole runs.

A was the machine's first run, and its host took 0.64 cores. B is the same load, with direct writes and segments of 128 MiB, and the host took 0.34. In C it took 0.04.

## The table

The times are in ms: the median, and then the slowest 1%. The last row is of all messages, and the others of those that a node took.

| Stage | The limit | A: 2M, 55 s | B: 2M, 40 s | C: 3M, 22 s |
|---|---|---|---|---|
| The generator's lag | 0.5 | 0.7; 4.3 | 0.7; 2.8 | 1.4; 56 |
| In the socket | 1.0 | 4.3; 54 | 2.9; 9.8 | 8.4; 241 |
| In the mailbox of the shard's worker | 0.2 | 1.2; 20 | 0.7; 7.5 | 1.6; 32 |
| From the proposal to the step that applies it | 3.0 | 37; 242 | 15.6; 50 | 128; 644 |
| Of that, waiting for the log's next batch | 0.5 | 3.9; 66 | 1.4; 13 | 23; 215 |
| Of that, a write and its sync, which are alike on leaders and followers | 1.0 | 7.5; 100 | 2.8; 24 | 48; 497 |
| Of that, one step of a worker. Replication waits for about three. | 0.5 | 5.6; 44 | 3.1; 14 | 8.2; 49 |
| Applying, and waiting for the client's write | 1.5 | 8.2; 45 | 4.7; 15 | 14; 66 |
| The client's read | 0.5 | 0.7; 3.8 | 0.6; 2.0 | 2.1; 34 |
| **From send to delivery** | **6.7** | **57; 573** | **29; 72** | **1,303; not held** |
| Delivered a second; failed | | 2.0M; 68,629 | 2.0M; 0 | 2.1M; 13.6M |

**The limit** is counted so. The generator's tick is 1 ms, and a message waits half of it each way. To serve 900 connections every 2 ms takes 4.5 cores at 10 µs a read and write, so no shorter interval fits, and a message waits half of that each way.
Three bare threads that each write and sync 1 MiB took 0.95 ms on this disk, and a batch waits half of that for the one before. Steps of 0.5 ms would each have 55 sends, below which their packets cost more than their messages.

| Cores | A | B | C |
|---|---|---|---|
| 18 or 19 workers: computing | 10.7 | 11.4 | 9.0 |
| In the kernel, which is mostly sending and receiving | 3.1 | 3.2 | 2.5 |
| Waiting for a core | 1.8 | 0.9 | 1.8 |
| Paused, or waiting for input | 2.4 | 3.5 | 4.7 |
| 3 log threads: computing and in the kernel | 0.8 | 0.6 | 0.9 |
| Waiting for a core | 0.5 | 0.55 | 0.3 |
| Waiting for the disk, or for appends | 1.7 | 1.8 | 1.8 |
| Checkpoints; merges; reclaiming | 1.25; 1.27; 0.4 | 1.25; 1.26; 0.3 | 1.1; 1.2; 0.3 |
| The generator, of 10 | 8.9 | 8.9 | 8.5 |
| The disk: busy; written; discarded, in MB a second | 84%; 1,185; 274 | 84%; 1,185; 154 | 86%; 1,229; 633 |
| A write in the device: median; slowest 1%, in ms | 0.5; 12 | 0.3; 5 | 1.1; 46 |

## Why the slowest were slowest

- **At 2M the cores are nearly full.** Workers run 80% of the time, a message waits for about nine of their steps, and each step grows with whatever delays it. Sixteen in a hundred of the nodes' cycles are checkpoints, merges and reclaiming. One node or another merges all the time.
- **A's worst seconds had calls that should never wait.** Copying a batch into the page cache took up to 121 ms, and workers' steps 125 ms at the same moment, while no request in the device took over 47. That fits memory which the virtual machine touches for the first time, though it is not proven. B, which needs no page cache, had no such call.
- **Beginning a segment held a log for 27 of A's 165 log-seconds,** counting only the times of over 8 ms. It has three syncs, a cut and a removal, and on this file system the last two wait for a discard.
- **Two of B's three worst seconds had bursts of discards,** of 450 and 620 MB, in which the device stood still for 17 to 27 ms. In the third the host took 0.5 cores.
- **At 3M the disk decides.** It takes 2.5 to 4 GB/s for one second, but gave the nodes 1.2 on average, and 1.5 at best. Reclaiming then came in bursts, so 36% of the segments were new files, which take two syncs for each batch.

The generator spent 30% of its time on another machine in `memcmp`, by which prost tests each empty field. It now uses the client library's encoder and decoder. All runs here have that.
