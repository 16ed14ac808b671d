# What stands between three nodes and 3M a second

This repeats [the table](4050-where-the-time-goes-on-three-nodes.md) after [4051](4051-fewer-checkpoints-merges-and-segments.md), [4052](4052-a-very-busy-log-bypasses-the-page-cache.md), [4053](4053-the-pass-over-the-clients-in-slices.md)
and two further changes. Rows came in the same time, and have their share in every figure.

## Two further changes

**An entry is queued for the log, and not copied.** Workers copied each into the open batch under the log's lock. Timers around that lock had 0.41 worker-seconds a second at 2M, and 0.90 at 3M. Now they have 0.05 at 3M.
The log's thread makes the copy, and its three threads take about 0.15 cores more. The bytes on the disk are the same, so the encoders were pinned anew without a new format.

**A merge's old tables are removed one by one,** at 1 GB a second. Five of the worst seconds of earlier runs were those in which a merge ended, and 450 to 800 MB were discarded at once.
In one run without the pacing that second had a p99 of 54 ms, and in the next, with it, two such seconds had 29 and 30. The first was disturbed in other seconds, so the gain is likely but not established.

## The table

Each column is one run on an EPYC of family 25, with the timers of the commit "Trace what long steps do". The times are in ms: the median, and then the slowest 1%. The host took at most 0.03 cores.

| Stage | The limit | 2M, 60 s | 2.5M, 40 s | 3M, 40 s |
|---|---|---|---|---|
| The generator's lag | 0.5 | 0.6; 2.4 | 0.6; 2.8 | 2.1; 289 |
| In the socket | 1.0 | 2.8; 7.2 | 2.9; 9.4 | 4.4; 166 |
| In the mailbox | 0.2 | 0.2; 2.0 | 0.3; 2.8 | 0.7; 17 |
| From the proposal to the step that applies it | 3.0 | 4.3; 13 | 4.8; 19 | 52; 474 |
| Of that, waiting for the log's next batch | 0.5 | 0.4; 4.0 | 0.4; 5.0 | 7.3; 188 |
| Of that, a write and its sync | 1.0 | 0.9; 5.7 | 0.9; 8.7 | 16; 407 |
| Of that, one step of a worker | 0.5 | 0.8; 4.7 | 0.9; 6.8 | 4.1; 41 |
| Applying, and waiting for the client's write | 1.5 | 2.3; 8.8 | 2.7; 11 | 10; 63 |
| The client's read | 0.5 | 0.6; 1.8 | 0.6; 2.2 | 3.3; 50 |
| **From send to delivery** | **6.7** | **12.4; 24** | **13.7; 34** | **510; not held** |
| The worst window's p99 | | **26** | **41** | 1.9M sends failed |
| For a message | | 8.0 µs, 470 B | 6.5 µs, 471 B | 5.5 µs, 470 B |
| Workers: computing; in the kernel; waiting for a core | | 9.2; 4.3; 0.3 of 18 | 9.0; 4.4; 0.2 of 15 to 17 | 9.1; 2.5; 1.0 of 18 |
| Logs: running; waiting for a core | | 0.9; 0.4 of 3 | 0.8; 0.4 | 1.0; 0.3 |
| Checkpoints; merges; reclaiming, in cores | | 0.9; 0.6; 0.2 | 1.0; 0.7; 0.2 | 1.3; 0.8; 0.3 |
| The disk: busy; MB a second | | 84%; 937 | 83%; 1,173 | 81%; 1,276 |

The median at 2M is within twice the limit. Its worst second had 36 ms, when one write took 16 ms in the device.
**The two runs at 2M before it were worse.** With 0.57 cores stolen the worst window had 48 ms. With 5.6 stolen, in the machine's first run, 24.6M sends failed, there were 43 elections, and the disk gave 739 MB a second.

## Off and on

One build, that of the commit "Switch the work on the peak off and on", ran 2M a second for 40 s, three times each way in turn. *Off* is without 4051, 4052, 4053 and the paced removal. Both have rows, and queue their entries. No send failed, and no run had a violation.

| | Off | On |
|---|---|---|
| Cores that the host took | 1.45, 0.15, 0.01 | 0.58, 0.02, 0.01 |
| Median, ms | 36, 19.3, 15.9 | 16.5, 13.1, 11.9 |
| The worst window's p99, ms | 1,376, 71, 44 | 62, 31, 28 |
| CPU, µs | 8.0, 8.4, 8.1 | 8.2, 8.2, 7.8 |
| Written, B | 505, 510, 509 | 466, 469, 470 |

The host grew calmer as they went, which favours *on*, so the last pair is the fair one. **The target of 25 ms is still missed.** The cores that background work gave up went into shorter steps, so a message costs about the same.
After those, 2.5M had a worst window of 40 ms. 3M had p99s of 43 to 56 ms for 7 s, and then the disk's queue grew: 2.84M were delivered, at waits of up to 6 s, though none failed in those 25 s.

## What stands in the way

1. **The disk's lasting rate.** 3M needs 1.41 GB a second, and 4M 1.88. Offered 3M the nodes got 1.28, and offered 4M they got 1.33, which is 2.8M messages, with about 8 of their 22 cores idle.
   Three bare writers got 1.08 to 1.72 from such a disk, in three runs of 5 s over 9 GB. Three copies of the bodies alone are 300 of the 470 B. So 4M needs a disk for each node, and 3M at least a better one.
2. **An overload feeds itself.** 3M held for 6 s, with p99s of 43 to 126 ms. Once nodes say `slow_down`, every send passes the client's throttle, whose trees then take over a third of the generator's time. Its lag was 289 ms in that run.
3. **The CPU target of 6.5 µs at 2M** is missed because workers spend spare time on shorter steps. The same build took 6.5 µs at 2.5M and 5.0 in an overload. A third of the workers' time is in the kernel, mostly for 900 connections every 4 ms.
4. **A host that takes cores takes the disk too,** since the disk is one of the host's threads. I infer that from the disturbed run above, where syncs took 55 ms on average.
5. **`dense`** had a median of 4.3 ms and a worst window of 8.3, at 90 µs. Its commit takes 2.4 ms, of which 1.7 are the log's: its files are new, so each batch has two syncs. Closer batches and a shorter interval each gained 0.8 ms at most.

The slices had shortened the steps by which the policy knows a worker that is behind, so nodes kept five workers at 2.5M. A pass now counts as one step. The table is from before that, and the runs off and on from after it.
