# One budget for background work

## The problem

[510](510-a-busy-host-kept-disks-full.md) gave all threads one priority, and did not measure the cost. Three nodes of one core each, at 304,000 messages a second and with no fault,
failed 482,000 sends in 40 s. The failures began in the second in which `compact` first took 40% of a core, and ended when it stopped. Heavy replays, and the copies for a zone that has returned, did the same.

Four pacings existed, and none covered merges, exports or replays: a backup's command rested 24 times as long as its reader had waited for a core, erasure always rested three quarters of the time,
planned moves had a rate in bytes, and nodes [took turns](1661-merges-in-turn.md) at merging.

**The cause of a merge's stall is CPU.** It shows with the folders in memory and syncs of a fixed length, and it goes when only the merge's CPU is spread out. A paced merge holds its locks
ten times as long, so a lock would have made it worse.

## Options

| Option | Result |
|---|---|
| A low priority | Other programs starve the thread, and it can't be raised again (510). |
| A rate in bytes | It is right for one machine and one load only. [1701](1701-stalls-at-the-peak.md) found that it only put the trouble off. |
| 15% of a core for all tasks while input waits | The first trial. It ended the failed sends, but knows nothing of the disk, of large machines, or of work that falls behind. A crowd of replays would take all of it. |
| **A rate that is halved while messages wait, with a guarantee for each task** | Chosen. [The manual](../docs/internals/background.md) has the rules. |

Details that took thought:

- **A thread rests after its piece, in the order of the charges.** If threads waited for a common balance before their pieces, all 131 readers would start together whenever it was positive.
- **CPU time and elapsed time are two currencies.** By elapsed time alone, a reader of a network disk would be slowed for a shortage of cores to which it adds nothing.
- **Urgency rises gradually.** If merges were simply exempt from some number of runs on, the stall would come back there, later and with a larger merge.
- **The usual time of a sync is learnt only while background work is nearly idle,** or after slowing it has not helped. A plain minimum over a window would double with each window under a lasting load.
- **Exports, pages and backlogs now have threads of their own.** Otherwise entries for a follower would queue behind a resting export.
- **A slower export needs more of the log.** The sender forgot an export 30 to 60 s after its last chunk, and then reclaimed what was older than `history`. A receiver that needed longer to
  catch up would have begun again, for ever. An export is now kept for three times as long as it took. Keeping it for as long as any follower lags was rejected, since erasure waits for it.

The backup's rests and erasure's are gone. `--move-rate` stays, because it also limits what a planned move takes of the network, which the budget does not see.
Turns at merging stay, because they make merges rarer.

## Measurements

All are of development builds on seven or eight cores of a shared machine. Each row is one run.

Three nodes of one core each, with their folders in memory and syncs of 1.4 ms, at 304,000 a second. Under 0.06 cores were stolen.

| | Seconds | p99 of the median second; of the worst | Failed sends |
|---|---|---|---|
| Before | 40 | 138 ms; infinite | 482,190 |
| First signal | 40 | 84; 172 ms | 0 |
| First signal | 110 | 99; 369 ms | 0 |
| Second signal | 40 | 87; 261 ms | 0 |

In the long run each merge took about 22 s, at 9% of the core and up to 17% near its end. Merges kept up. Reclaiming needed 6 to 7% and checkpoints 4%, so both are guaranteed 10%.

The first signal called the cores short only if workers also had steps of over 6 ms. A message passes several steps, so the rate settled where the median was already 25 ms.
The second goes by the wait for a core alone. This is `cold-replay` with 20,000 conversations on a real disk, 25,000 live messages a second and 70 MB/s of replays, with four cores for three nodes:

| | Live p50; worst-window p99 | Replayed | Failed replays | Stolen cores |
|---|---|---|---|---|
| Before | 99; 619 ms | 67 MB/s | 0 | 0.38 |
| First signal | 25; 73 ms | 50 MB/s | 0 | 0.27 |
| Second, at 15% | 19; 65 ms | 31 MB/s | 0 | 0.61 |
| Second, at 7% | 19; 50 ms | 33 MB/s | 0 | 0.19 |
| Second, with hardly any replays | 21; 86 ms | | 0 | 2.19 |

The replays that don't fit wait, here for up to 41 s. The limit is now 10%, because a node adds no worker above 12%.

A zone returns after `history` to the nodes of one core, at 240,000 a second. Under 0.04 cores were stolen, but the machine's other cores were overloaded in the first and last rows.

| | p99 of the median second after the return; of the worst | The copies take | It leads again after |
|---|---|---|---|
| Before | 178; 1,294 ms | 5 s | 7 s |
| First signal | 104; 205 ms | 14 s | Over 22 s |
| Second signal | 161; 897 ms | 14 s | Over 22 s |

I had thought the copies were all of it. But the last row's worst seconds came as they ended, when the workers began to send the log at twice the traffic plus 64 MiB a second. That pace now falls
while the leader's input waits. Its gain has not been measured. A copy without which its shard has no majority is not paced at all.

`a-returning-zone-delays-calls` still shows its bug. In one run its p99 was 108, 128, 326 and 1,098 ms at its four loads, and 95 ms at the last without a return.
Its six nodes share two cores, so their guarantees alone can take most of those.

Nodes with a core to spare gain little. Three of two cores each, with TLS at 225,000 a second and their folders in memory, had a p99 of about 42 ms in the median second without the budget, and about 37 with it.
The latter leaves out the run's first 15 s, whose p99 reached 1.4 s. The generator lagged by up to 385 ms then, and it and the nodes used 2.6 of their 8 cores, so I blame the machine. That is not proven.
A second pair of 25 s each had a worst window of 72 ms without the budget and 49 with it, with about 0.1 cores stolen.

**A rebuild may be slowed for nothing.** `cold-rebuild` at a scale of 0.08, on a disk that other programs used too, copied 146 MB/s without the budget and 71 with it. The worst windows were 39 and 41 ms, with 0.06 and 0.55 cores stolen.
The budget cannot tell its own work from another program's as the cause of a wait. I did not trace which limit it was.

## In the simulator

Each family of seeds runs with all tasks at their guarantees for most of the time. The first version charged every job up to 20 ms, and two of 168 seeds did not end their moves or their reads in time.
Their chunks and extents have as little as 64 bytes, so that was thousands of times the real cost of a byte. Such jobs are now charged up to 1 ms.
