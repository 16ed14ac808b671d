# 1470. Reads at the disk's speed

**The problem.** A conversation's messages lie scattered through the shared log. Each cost one `pread`, and a node had three in flight. A stress test drained 690,000 messages a second from the
page cache, and 30,000 to 75,000 without it. The goals were 500,000 in `cold-drain`, and 100 MB/s of replays in `cold-replay`. **Both are missed where three nodes share one disk.** The nodes now use all of that disk's random reads.

## The roofline

All figures are from a quiet virtual machine with 32 cores of an AMD EPYC, release builds, and one virtual disk for all three nodes. `fio` with `--direct=1 --rw=randread` gave:

| Size, and requests in flight | 4 KiB, 1 | 4 KiB, 8 | 4 KiB, 32 | 4 KiB, 256 | 16 KiB, 64 | 64 KiB, 32 | 1 MiB, 1 |
|---|---|---|---|---|---|---|---|
| Reads a second | 9,400 | 43,000 | 74,000 | **111,000** | 77,000 | 33,000 | 1,900 |
| MB/s | 37 | 170 | 294 | 444 | 1,226 | **2,106** | 1,917 |

So a request costs as much as 19 KB do. Scattered messages come at about 111,000 a second, which is 57 MB/s at 512 B. The replays need 195,000 and the drain 500,000.
A disk of this kind for each node would allow 333,000. Beyond that, messages must lie together.

## Each design by itself

The commit "Try rewriting each channel's messages together" has a switch for each design. Each row is one run of 6 or 7 s, and every answer was right. At most 0.12 cores were stolen.
"Written" is what the three nodes dirtied in the page cache. It also changes with the size of the log's batches: only rewriting writes anything of its own.

| `cold-replay`, 1 GB of history | Replayed | `replay_p99_ms` | Live p99 | Messages for each read | Cores | Written |
|---|---|---|---|---|---|---|
| More threads | 88 MB/s | 1,475 | 53 ms | 1.0 | 9.0 | 83 MB/s |
| Prefetching | 99 MB/s | 55 | 15 ms | 1.0 | 7.1 | 159 MB/s |
| Both, and merged reads | 100 MB/s | 62 | 16 ms | 2.4 | 6.9 | 158 MB/s |

| `cold-replay`, 4.7 GB | Replayed | `replay_p99_ms` | Live p99 | Messages for each read | Cores | Written | Largest node |
|---|---|---|---|---|---|---|---|
| Threads, prefetching and merged reads | 55 MB/s | 445 failed, at a timeout of 5 s | 60 ms | 1.2 | 10 | 84 MB/s | 673 MB |
| Those, and rewriting | 91 MB/s | 340 | 51 ms | 3.2 | 14 | 334 MB/s | 1,009 MB |

| `cold-drain`, at a tenth | Messages a second | Others' resume, p99 | Live p99 | Cores |
|---|---|---|---|---|
| More threads | 109,000 | 19 ms | 25 ms | 6.0 |
| Prefetching | 111,000 | 12 ms | 13 ms | 4.7 |
| Both, and merged reads | 124,000 | 34 ms | 32 ms | 6.5 |

Merging was not timed alone. Its own gain is the count of messages for each read, which was 1.1 in the drain.

On a busy machine with two cores for all nodes and 0.5 ms added to each `pread`, a small drain gave 13,700 a second with nothing on, 13,600 with prefetching and merging, and 22,500 with threads.
That delay also applies to a read that was prefetched, so it hides what prefetching gains on a real network disk.

## The choice

- **Prefetching stays.** `posix_fadvise(WILLNEED)` for a batch, and then plain reads, fills the device from three threads, at the least CPU.
- **Threads stay, but only while they sleep.** The index's library reads with blocking calls, which nothing else can overlap. A pool grows by Linux's statistics of its threads, which tell sleeping from waiting for a core.
  Growing by the queue's length would put 131 threads on the cores whenever data is cached.
- **Both yield to a slow device.** A disk that is throttled to 3,000 requests a second would need 85 ms for a full queue of 256, and each sync would wait behind that. No such disk was at hand, so only unit tests cover this.
- **Merging stays.** It is what makes appended batches, reclaimed segments and a transfer's scan cheap.
- **Rewriting lost,** though it is the only design that carried the larger replay. It sorted eight segments at a time by channel. That writes every message a second time, adds an entry to the index for each, and took 4 more cores and 340 MB.
  At the target of 3M messages a second the disk's bandwidth is the limit already. It also does nothing for the drain: Tidewell's conversations have a message every 22 s, and a window of 256 MiB covers 8 s.
  Reclaiming and imports write messages anyway, so those now sort them by channel. Rewriting may still pay for topics with a long `history`, if it runs only while the disk is idle.

| Not built | Why |
|---|---|
| `io_uring` | Prefetching already fills the device. Containers often forbid it, and the fault tests intercept `pread`. |
| `RWF_NOWAIT`, to find what is cached | It would save one call for a cached message, and pass by the same tests. |
| Sorting a whole backlog | It takes two rewrites of everything, on each replica, whenever consumers are away. |
| Delivering backlogs in the log's order | Three scans of 11 GB would take 16 s, which is 1M messages a second. It needs all holders to attach at once, and a second path of delivery in the leader. It is the way to reach the drain's goal on such a disk. |

## Wrong guesses

- **That the replay's goal was met.** With 1 GB it was, and rewriting was removed on that evidence. But the longest conversation was then 5% of the log, so its messages shared pages and reads. The scenario now has 4.7 GB.
- **That a read may pause after any message.** On a disk that took longer than a slice for one merged read, each slice kept one message and threw the rest away: 94 messages came in 60 s.
- **That the cases of slow disks still tested something.** They append their messages in one call, which is now one read. Their shim now gives one message's bytes for each call.
