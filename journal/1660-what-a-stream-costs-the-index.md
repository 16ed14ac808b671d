# What a stream costs the index

## The problem

At `a771935f`, checkpoints, compaction and reclaiming took 2 µs of each message of `tokens` over three nodes, and 12 µs in `chat-capacity`. The aim for `tokens` was under 1 µs.
The logs take 505 B of the 550 B that a message may write, and its two locations alone took 40 B.

A location is about 4.5 B by position and 4 B by segment, and coding both should take about 20 ns on each node. A segment whose messages are all dead should cost next to nothing.

Counters and profiles showed four causes:

- Every eighth message added an entry to the index, and an entry costs about 1 µs to ingest and as much to merge, whatever its size.
- A segment's contents repeated life and seq for each message, and were decoded about five times.
- Holders commit every 250 ms, so most messages were unread at their checkpoint, and reclaiming had to read them and look up their channels. In chat, the few per cent that were unread cost 6 µs each.
- A checkpoint came every 335,000 messages, and wrote all 22,000 streaming records, their unread keys and the sessions again.

## The options

| Option | What it gained by itself | Kept |
|---|---|---|
| Join a checkpoint's runs, up to 64 messages, and store changes of length | Runs: 19.7 to 15 B a message at 1.3M a second, and to 8 B at 100,000, where a checkpoint has more of each stream | Yes |
| Contents list each life once in a piece, and begin with their total size | Contents: 20 to 12 B. Sizes need no decoding. | Yes |
| Read one message of each unknown life first | With the row above, chat still made a lookup for about one message in ten on a loaded machine | Yes, for restarts and backlogs |
| **Checkpoints remember which lives still have unread messages** | No read beyond the scrub's and no scan, in either scenario. A stream's unread key is written once. | Yes |
| A call on an unsaved record counts 48 B towards a checkpoint, not 128 | By arithmetic, 27% fewer checkpoints in `tokens`, and 10% in chat | Yes |
| The checkpoint's thread works out what is unread | A worker no longer copies 56 B for each message | Yes |
| Sort records shard by shard, and then merge | Not timed alone. Sorting and the cache misses behind it were a third of that thread in chat. | Yes |
| Search for garbage only as fast as merges leave levels untouched | No sweep in any run | Yes |
| Runs of any length, found by a seek | A seek reads a block in each of dozens of tables, where a lookup asks their Bloom filters | Not built |
| Only one of the two locations | Either reads or erasure, the scrub and transfers would need a lookup for every few messages | Not built |
| Four trees, for parallel checkpoints | The one thread is busy for a quarter of the time at 1.3M a second. Splits also need one atomic commit. | Not built |

The CPU of these changes was measured only together, in single runs on a quiet 32-core EPYC machine, with all 1.2M channels. A call counted 16 B then.

| µs a message, on three nodes | Reclaiming | Checkpoints | Compaction |
|---|---|---|---|
| `tokens`: `a771935f` at 1.5M | 0.76 | 0.65 | 0.65 |
| Afterwards, at 1.3M | 0.25, 0.27 | 0.53, 0.48 | 0.85, 0.75 |
| Chat at 400,000: `a771935f` | 4.1 | 3.2 | 4.6 |
| Afterwards | 0.97, 0.93 | 2.9, 2.4 | 4.0, 3.5 |

Two fifths of what is left of reclaiming is the reading and hashing of files that are recycled. Compaction did not gain, and [1661](1661-merges-in-turn.md) says why.

## Wrong guesses

- **That remembering what checkpoints had seen would suit only a short `history`.** That is so if it keeps the lives that were read. It keeps the few that were not, so its size has nothing to do with the history.
- **That a cheap call could count as 16 B.** Its place takes 60 B of memory until the checkpoint, so tiny messages would have tripled that memory.
- **That a script which failed was my doing.** With other timing, two leaders' recounts outgrew the room for a merge by 0.2%. Each took a quarter of the headroom in a tick, and a debt counts twice. They now take an eighth.
  Another script had relied on that overshoot to keep its disks full, and now fills them itself.
