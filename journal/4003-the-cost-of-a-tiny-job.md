# 4003. The cost of a tiny job

**Problem.** In the strained seeds, every chunk, extent and read had been made to cost at most 1 ms, where it was 20, after two seeds had failed ([3860](3860-one-budget-for-background-work.md)).

| Highest cost | Seeds of the suite that fail for it |
|---|---|
| 20 ms for every job | 16000007000002, 16000007500001 and 16000007500004. Moves and rebuilds do not end in time. |
| 20 ms, but less for small chunks and extents | 16000028000003. A follow of 75 bytes waits 3 s among other reads. |
| **20 ms at production's size, in proportion below it, and never under 1 ms** | None |

The first model was wrong. Those seeds move shards of up to 2.6 MB, which are three chunks in production, in chunks that are scaled down with their disks. So it charged a byte many times its price, and the limits on time were not scaled with that.
The flat 1 ms was wrong too, for setups with chunks or extents of the real size. The new model is nowhere cheaper than that one, and is the first at production's sizes.

A read is priced by the size of a connection's buffer, which is only a stand-in for its own. The second row does show something true: pages wait in one queue at a tenth of a thread, so a dozen reads of 20 ms each delay a follow by seconds.
