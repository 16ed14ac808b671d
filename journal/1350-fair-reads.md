# 1350. Fair reads

**The problem.** A stress test found that 100 clients with 16 cold backlogs each kept another client's resume of one message waiting for 50 s, and that status said "healthy". Each connection
could queue 16 reads, nothing bounded their sum, one subject's reads formed one FIFO, and a read kept its thread for 100 ms. A read was carried out even if its connection had closed.
After a failover, holders that had been caught up joined that queue, because a leader kept only 32 KiB of new messages for each shard, and a follower none.

## What was built

| Change | What it does |
|---|---|
| memory | Every replica keeps its entries of the last 10 s, within 128 MiB for the node. It replaces three caches that only leaders had. |
| small | Reads of up to 32 messages have three threads of their own, and slots of their own in a connection. |
| fair | A subject's connections share its turns, by start-time fair queueing. One that was idle has a head start of eight reads. Pages alternate with deliveries. |
| slice | A read keeps its thread for 20 ms instead of 100. |
| cancel | A read that nobody awaits is skipped. |
| late | Calls carry their timeout, and one that can no longer end in time is refused before it is begun. It needs "cancel". |

## Each change by itself

One build had a temporary switch for each change. A row has only that change on. Every row but the first also has the slots for each kind of read, and pages that may end early.
The machine was shared and busy, with a load of 30 to 150 on 32 cores, and two to four of these runs shared four cores. So trust the ratios. The first row is a release build of `4c8de10f`,
and the others are the development profile. Each figure is one run, except where three are given.

The three cases add 0.1 ms to each read:

| | `fleet-drain-starves-resumes`: a resume; a read | `failover-in-a-drain-stalls-live-holders`: of 3,500 messages | `closed-connections-keep-their-reads`: a read succeeds after |
|---|---|---|---|
| Before | 50 s; fails | 2,036 missing after 25 s | 74 s, and 1,064,927 messages were read for nobody |
| None on | 50 s; fails | 2,286 missing | 74 s |
| memory | 50 s; fails | **all within 0.5 s** | 75 s |
| small | **0.01 s; under 0.01 s** | **all within 0.4 s** | **under 0.01 s**, but the waste goes on |
| fair | **0.47 s; 0.08 s** | 1,852 missing | **0.03 s**, but the waste goes on |
| slice | 11 s; fails | 1,900 missing | 11 s |
| cancel | 50 s; fails | 2,154 missing | **under 0.01 s** |
| cancel and late | 50 s; fails | 1,932 missing | 0.01 s |
| All | under 0.01 s each | all within 0.4 s | under 0.01 s |

The drain itself is no slower: about 13,000 messages a second, against 12,000.

The mixed load is `replays-beside-live-messages`: three nodes, 0.5 ms added to each read, 300 live messages and 5 takeovers a second, and 5 reads a second of an old conversation's last five messages.
Beside those, 200 clients of uneven activity replay conversations of 10 to 3,000 messages that lie interleaved on disk. Every answer is compared with what was sent.
Nine threads at about 0.6 ms can read 15,000 messages a second, and 120 replays a second ask for twice that.

| 120 replays a second | Live p99 | Live messages missing, of 9,000 | Last five: p99; failed, of 150 | Messages a second in replays that ended |
|---|---|---|---|---|
| Before | 23, 25, 32 s | 3,535, 3,158, 3,838 | 9 s; 115, 84, 112 | 4,276, 6,739, 3,983 |
| None on | 27 s | 5,119 | 8 s; 107 | 3,943 |
| memory | **13 ms** | 0 | 9 s; 128 | 4,965 |
| small | **35 ms** | 0 | **38 ms; 0** | 7,071 |
| fair | **59 ms** | 0 | 7 s; 142 | 7,700 |
| slice | 28 s | 5,376 | 9 s; 141 | 4,055 |
| cancel | 27 s | 5,009 | 9 s; 119 | 4,640 |
| cancel and late | 29 s | 0 | 9 s; 106 | **11,835** |
| All | 8, 13, 11 ms | 0 | 12, 32, 22 ms; 0 | 13,116, 13,566, 13,871 |

| 30 replays a second, which the disks can carry | Slowest live message | Last five, p99 | Replay p50 | Replay p99 |
|---|---|---|---|---|
| Before | 287, 371, 184 ms | 134, 423, 310 ms | 112, 135, 118 ms | 808, 1,227, 877 ms |
| All | 76, 94, 16 ms | 9, 9, 8 ms | 119, 118, 103 ms | 996, 946, 963 ms |

**What memory costs.** `streaming` at a quarter of its scale ran five times with it and five without, in pairs. CPU for a message was 39 to 57 µs with it and 35 to 53 without, and the worst
window's p99 was 58 to 144 ms against 39 to 272. In every pair the second run had less CPU and a higher p99, whichever it was, so this machine could not show a cost. The largest node
grew by about 155 MB, of which 134 are the budget.

## Options that were not built

None of these was measured.

| Option | Why not |
|---|---|
| Admit only a few reads to the disk's queue, and leave the rest in the ready sets | Cancelling would be free. But the disk then gets at most one window for each iteration of the engine. A window that keeps a slow disk's queue short starves a warm one whenever iterations take 20 ms, as in a reconnect storm. |
| Strict priority for small reads on the same threads | A small read would still wait for a slice, and a flood of them would starve the backlogs. |
| A larger cache by position | It costs a hash insertion for each message on all three replicas. Whole entries cost one copy each, and the record and its runs already give a message's address. The runs must outlive their checkpoint for that. |
| A cache of the log's tail in the store | It would serve followers and exports too. But the broker could not tell which reads it covers, and those would wait for threads that hang in the disk. |
| Refuse a page that has waited for half of its timeout | A burst would lose the reads that end in the second half. The margin follows how long pages have lately taken instead. |

## Wrong guesses

- **That fairness among connections would cure the failover.** One connection with 100 live holds gets one share in 101, and falls behind.
- **That cancelling would stop the collapse.** In a long FIFO every read is begun just before its deadline, while somebody still awaits it. Only refusing earlier raised the useful work, from 4,600 to 11,800.
- **That memory needs no fairness.** The first version, "Share the disk's reads fairly, and serve the last seconds from memory", stopped all turns after 2 MiB in an iteration. One token with 4,000 connections that
  read one fresh megabyte then delayed another's read by 2.6 s. Large answers beyond the budget now go to the disk's queue, where subjects take turns: 0.76 s.
- **That old cases would still test the disk.** Several read what they had just written, and `one-read-beside-a-hung-disk` seemed cured. They now wait 11 s, or read from the start.
- **That a job's connection exists when the job is made.** A listing can begin again after its connection has closed. The simulator found that panic.

## What is left

- A holder that lacks over 32 messages, of which the first has left memory, is a backlog. After its connection's head start it gets an equal share.
- A connection's small `read` waits behind its own long ones. Follows do not.
- A call that the application cancels is read until its timeout, since the protocol has no message for that.
- The device is still shared, and each message is still one `pread`.
