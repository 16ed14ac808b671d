# An online backup pauses applying for one round trip

**The problem.** A cluster of more than three nodes had to stop for a backup. Shards' own checkpoints won't do, since a turn spans shards, and a commit could be saved without the send before it.
That is no rare race: with the nodes cut 100 ms apart, as a mutant does, the test's first run found a send missing before another.

## The moment

| Option | Verdict |
|---|---|
| Cut every log at one time | Not built. It needs no pause, but a commit can be dated before its send when the clocks differ by more than the time between them. |
| A barrier in every log, and a follower that checkpoints at it, as the design review had it | Not built. It needs a command and a protocol between nodes, and a single node needs a second way. |
| Leaders stop proposing | Not built. The checkpoint must then wait until what is in flight has been applied. |
| **Leaders stop applying,** and a checkpoint collects them at once | Chosen. Nothing is visible before its leader applies it, replication goes on, and the command is the only coordinator. |

A leader's lease does not show that it has no successor, since a successor takes sends during that lease. So each leader commits one entry after the resume.

## Reading

A transfer's export reads the log in its own order, which is the disk's speed. But it leaves out what dies meanwhile, can't skip what the archive has, and gives messages in an order that would need sorting into extents.
So the command asks for pages of records, and then for the ranges that it lacks. Stopped folders answer the same queries. The price is a random read for each uncached message.
**Data far beyond the page cache has not been measured.** A first backup of it will be limited by the disk's reads a second, and will need that scan.

## Figures

`scripts/backup-speed` on 32 cores of an AMD EPYC, with at most 0.23 of a core stolen. Runs with and without backups alternated. Backups followed each other after 1 s, for the 8 to 10 s measured. Waits are in ms.

| Load | Backup | p50 without; with | p99 without | p99 with |
|---|---|---|---|---|
| `tokens` at 500k | 2 streams, no rests | 7.7-8.4; 9.6-10.0 | 17, 36, 31 | 24, 20, 48 |
| `dense` | 2 streams, no rests | 7.0; 20.2 | 24 | 56 |
| `tokens` at 500k, 6 workers | 4 streams that rest | 7.6; 8.3 | 13 | 16 |
| `dense`, 2 workers, 1,000 idle channels | 4 streams that rest | 4.0-4.9; 5.5-5.9 | 12, 9, 8 | 21, 19, 18 |

I had guessed that taking turns with backlogs would be enough. But six readers are six busy threads, and `dense` leaves 1.5 of its 8 cores free. A lower priority was not tried, since a starved reader may hold a lock that the log's thread needs.
Instead each page says how long its thread waited for a core, and the stream rests 24 times as long. The last two rows are of a later build with fewer workers, so they do not give that change's gain by itself. **The p99 of `dense` still doubles.**
I have not separated the pause's share of that from the reads'.

The fill was meant to store 10 GB, and stored 7.0 to 7.1 GB in 13.5M messages, for a reason that I did not find. Each cell is one run. `dd` wrote 2.3 GB/s, so the limit is about 3 s.

| | No rests | With rests, 4 streams |
|---|---|---|
| Backup from the page cache | 6.8 s with 8 streams; 31.6 s with 2, as the machine's first, with 23 s in the kernel | 36.0 s |
| Backup from the disk | 24.1 s with 2 streams | 39.8 s |
| The next, with nothing new | 0.22 s | 0.35 s |
| `verify` | 2.2 s | 2.1 s |

I had expected no waits for a core on an idle machine, and so no rests. The second column suggests otherwise. Only a node that is busy with sends now reports its wait. **That last change has not been measured.**

A restore on one node took 28.7 s. The index had reached 128 tables by my count, at which all loading stops for a merge. With a thread that merges meanwhile, and shards loaded in order, it took 19.8 s.
What should remain is serial: one ingestion at a time, with an entry for each message.

## What went wrong

In each of the first three runs of `tokens`, one backup lost its cut and began again. The script had dropped the reason, and it did not recur on a small load. I fixed two possible causes: a leader that outlasted its pause was noticed only when its shard's turn came,
and a step of reclaiming that was under way at the cut could move messages to a segment that was not kept. None of the next eight backups that were listed lost its cut.

With backups following each other during `chaos`, `cluster wait` never saw the cluster at rest, since each backup changed the description's version. It now ignores that field.
While a preload saturates the nodes, a cut can take longer than the script's `--wait 3s`. The default is a minute.
