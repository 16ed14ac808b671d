# 1351. Short pages, and disks that crawl

**The problem.** A page had to be whole, so on a slow disk it could outlast any timeout. A slow page also did not pause, so as to look like a hang and move its shards to a better disk.
Where all disks were slow, a page of 9 s moved leaderships at each try and was never served ([949](949-a-slow-page-is-judged-by-its-age.md)).

## Who gets a short page

| Option | Verdict |
|---|---|
| Every page may be short, with client protocol 3 | A new version would stop old libraries, but not old programs. `read(last=50)` would give fewer than 50 and no error. |
| Pages are short on the wire, and libraries fill them | It needs the same loop in three languages, and a round through the log for each part. |
| **The caller allows it** | Chosen. The node already knew how to pause and go on. `replay` and `runnel read` set the flag, and the protocol stays at 2. |

A short page says so as one of 1 MiB always has: its last position is below `end`. Follows need no flag, since every library's reference said that an answer may stop short of `end`.
Turns, the adapters and the HTTP server all go on by position. The console and the adapters' reads of one message keep whole pages.

A page ends after half a second at the disk, counted from its first slice and not from its call. Counted from the call, every page in a long queue would get one slice, and a replay would have to win its place many times over.

## When to hand over

Every read now pauses after 20 ms, so a slow disk always shows progress. A node measures its average time for a message instead. Above 15 ms, and only if a caller suffers, it hands over.
Its heartbeats say that its disk crawls, and it stays if every peer says so too. So among slow disks each node hands over about once.

| Case | Before | After |
|---|---|---|
| `long-page-on-slow-disks-moves-leaders` | The read failed, and leaders moved | 450 messages in 9 s and no handover, in two runs |
| `one-slow-disk-fails-every-page` | Passed | Passes, with the first page after 3 s |
| `short-pages-are-never-the-end` | | Python, TypeScript, the command and HTTP each give all 150 messages, in pages of about 20 |

A third run of the first case counted two handovers, on cores that the simulator's tests had filled. Its read also took 9 s, so its own leader had not moved. The case then counted from the founding, after which a busy machine evens out its leaders. It now counts from the read.

**What is left.** A plain `read` that needs longer than its timeout on every disk still fails. In a large cluster, a node may hand over to a replica whose disk crawls too, because some other peer's does not.
