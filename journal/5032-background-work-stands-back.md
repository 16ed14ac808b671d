# Background work stands back from the cores

## The problem

[The budget](3860-one-budget-for-background-work.md) limits how much a merge runs, but not when. A worker sleeps between two steps, a merge takes its core, and the worker then waits for the rest of a time slice.
A message passes about nine steps and two logs. [510](510-a-busy-host-kept-disks-full.md) had rejected a low priority, since a full machine starves such a thread.

## The options

The settings took turns each second in random order, twelve times each, for the threads that checkpoint, merge and reclaim. The host took 0.01 and 0.06 cores. The p99s are the 20th, 50th and 80th percentiles of the seconds' own.

| | Three nodes of 4 cores at 1.4M: median; p99s, ms | Cores that workers; logs wait for | 3M in memory on 22 cores: median; p99s, ms |
|---|---|---|---|
| As it was | 13.8; 34, 41, 54 | 0.32; 0.45 | 16.1; 33, 38, 40 |
| They yield every 0.1 ms | 14.0; 30, 33, 39 | 0.29; 0.42 | 16.2; 33, 36, 38 |
| They keep to a quarter of the cores | 14.8; 29, 32, 41 | 0.28; 0.49 | 16.3; 31, 37, 41 |
| **The idle class** | 12.0; 23, 25, 26 | 0.04; 0.04 | 15.0; 32, 33, 34 |

An earlier run on 4 cores, with 5 cores stolen, had medians of 53 ms as it was, 51 with a niceness of 10, 57 with long slices for them and short ones for the log, and 40 in the idle class.
Only that class makes the scheduler take their core for a free one.

## The choice

They run in the idle class while the node has several workers and their work is not late. A watcher raises a thread that has run for under 2 ms in 10, and it then stays normal for 20 ms.
So it keeps half of a fair share at the least, and holds a lock for about 20 ms at the most without a core.

Raising needs `CAP_SYS_NICE` or a `RLIMIT_NICE` of 20. A node tries that once, and without it lowers nothing. The systemd unit now has `LimitNICE=+0`. **An ordinary container has neither, and gains nothing.** Yielding would serve there, but its gain is near the spread.

## What it gains by itself

This is the first form, off and on in turns, 18 to 22 times each.

| | Off: median; p99s, ms | On | Stolen cores |
|---|---|---|---|
| 1.4M on 4 cores each | 13.3; 31, 39, 51 | 13.2; 29, 32, 35 | 0.01 |
| 2M | 13.1; 22, 26, 28 | 12.7; 22, 23, 25 | 0.30 |
| 3M in memory | 17.8; 34, 40, 42 | 16.6; 34, 36, 39 | 0.11 |

That is about half of the bare class's gain. That form took a long piece of work for starvation, and stood back only without any urgency. The last form mends both, and was timed only [with the other changes](5030-the-bad-seconds-of-three-nodes.md#before-and-after).

Beside 40 busy loops, at 600,000 a second, the first form made 49 checkpoints against 50, and the longest took 526 ms against 426. One step of reclaiming took 2.3 s, against 0.13. The median was 41 ms against 39.
