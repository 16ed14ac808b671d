# A very busy log bypasses the page cache

## The problem

The worst seconds of `tokens` had calls that should never wait. In two runs a batch took over 100 ms to be *copied into the page cache*, and workers' steps took as long at the same moment, while the device and the host were calm.
One was a machine's first run. The other was the first with [longer segments](4051-fewer-checkpoints-merges-and-segments.md), which needed more memory than any before it.

A virtual machine gets its memory from the host when it first touches it. On such a machine, filling 2 MiB took 1.82 ms the first time, and over 3 ms in a third of the cases. From the second time on it took 0.21 ms, and never 1.
Three logs fill 950 MB of page cache a second, which at the first rate is most of a core, in the threads that messages wait for. With an hour of history they would go on until all memory had been touched.

## The options

Three bare threads wrote and synced 1 MiB at a time, for one second, over files of 128 MiB:

| | MB a second | Cores |
|---|---|---|
| Through the page cache | 2,569 | 0.71 |
| Direct, from ordinary pages | 2,266 | 0.20 |
| **Direct, from huge pages** | 3,252 | 0.17 |

Over 9 GB of files and for 5 s, the same disk took 1,077 and 1,327 MB a second directly, and 1,724 through the cache. So the first figures are of the host's own cache, and **direct writes do not raise the lasting rate.**

In the nodes the two ways took turns each second, nine times each. Direct writes had a median of 11.1 ms against 12.4, and the second-worst second had a p99 of 30 ms against 54. The median second had 28 against 30.
An earlier comparison of single periods had shown nothing, as had the study before it. No later run had a write of 100 ms at 2M a second.

Several syncs in flight were not built. A batch waits 0.3 ms for the one before it, of 13 in all.

## The choice

A log that writes 96 MiB a second writes directly. No byte on the disk differs, except that an unsynced receipt is left out. It would need a second write for each batch, and a power cut could always take it.
The store's tests of crashes, tears and damage run with such a log too, and so does one story in the simulator. The processes' `power` tests never reach that rate.

**The cost** is that such a node reads recent history from its device, for replays and for a follower that returns. That was not timed. Slower logs, which include those of 40 nodes at the peak, keep the cache.
