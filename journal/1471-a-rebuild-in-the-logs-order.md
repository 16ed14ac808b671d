# 1471. A rebuild in the log's order

**The problem.** An emptied node was rebuilt at 22 MB/s from cold disks, and at 2.5 MB/s with 0.5 ms for each read. That is 13 hours or five days for a terabyte, with two copies meanwhile.
An export read by channel, one message at a time, and a node pulled four shards at once. The goals were 300 and 100 MB/s. **Neither has been reached:** 10 GB took 75 s, which is 133 MB/s.

## The roofline

On the machine of [1470](1470-reads-at-the-disks-speed.md), random reads allow 57 MB/s of 512 B messages at any depth. One shard in the log's order is no better, since a sixtieth of the log is as scattered as a channel.
If each of two senders reads its whole log once for all of its shards, the shared disk moves three bytes for each one, and allows about 600 MB/s.

## Options

| Option | Verdict |
|---|---|
| Deeper queues, by channel | Bounded at 57 MB/s. Not built. |
| Copy the segment files | They have other shards' messages and deleted ones, and addresses are a node's own. It would need a second kind of transfer. |
| Each export scans alone, and they share the page cache | Shards of unequal size drift apart by more than any cache, and nothing brings them together again. |
| Look up each scanned message's record | That is a cold read of the index for each message. |
| **One scan for all exports, as a short cut** | Chosen. It ticks off what it finds intact, and the old walk by channel sends the rest. So damage, tombstones, reclaiming and erasure need no new rule. |

A node now pulls 64 shards at once. Their chunks would fill a narrow link, so the sender divides the size of four chunks among them. That needs no turns among the receiver's shards.

## Steps

Each figure is one run of `cold-rebuild` under Tidewell's 60,000 messages a second. It counts only the cold bodies, from the wipe until every shard has three voters. The node received 1.1 times as much in the smaller runs.

| Step | Size | No delay | Live p99 | 0.5 ms for each read | Live p99 | Stolen cores |
|---|---|---|---|---|---|---|
| The shared scan, with 64 pulls | 2 GB | 101 MB/s | 65 ms | Not whole when the run was ended | | 0.09 |
| Commits on two further threads, twice the bytes in flight, and 32 reads for followers instead of 4 | 2 GB | 161 MB/s | 118 ms | 64 MB/s | 83 ms | 0.26; 3.3 |
| Merging by density, one search for each message, and nodes with several workers | 10 GB | 133 MB/s | 39 ms | | | 0.02 |

The changes within a row were not timed apart. A profile had shown half of a commit's time in writing messages and half in the index, and a fifth of the sender's CPU in searching the checklist.

In the run of 10 GB, 10.7 GB of chunks came in the first 44 s, which is 243 MB/s. The first shard was whole only after 60 s, the last after 71 s, and all had caught up after 75 s.
So about a third of the time goes to 3.8M records and to the 60 last commits. Compaction used 1.5 cores on the three nodes, since each imported message has a key of its own in the index.

## Wrong guesses

- **That the transfer is the whole rebuild.** A shard's entries lie apart too. With four reads for followers and 0.5 ms for each, a leader can read about 6,000 entries a second, which is probably fewer than it makes.
- **That a fixed gap of 16 KiB would merge a scan's reads.** Under a heavy load an entry has tens of kilobytes, so the other sender's shards leave larger gaps than that.
- **That a test with two paces shows the need to halt the scan.** The slow exports were left behind together, and shared their second pass.

## What it costs

- All shards become whole near the end, so an interrupted rebuild loses all of its progress. The senders keep their log for as long.
- A sender needs up to 9 MiB for each export, and a receiver about 100 MiB, or 250 MiB if its disk is behind.
- A transfer used to leave each channel's messages together. Now they are together only within each commit.

## The rate of planned moves

`--move-rate` stays at 64 MiB/s, which moves a terabyte in 4.1 hours. Cold moves could never reach it before. It is half of a 1 Gbit/s link, and [101](101-how-fast-to-heal-and-move.md) saw live waits rise at that rate already.
