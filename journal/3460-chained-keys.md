# 3460. Chained keys over one compressed stream

## Problem

An extent had one key. When its first messages died, the key had to stay until the leader had fetched the others and written them again. So a failing bucket kept trimmed messages readable past `erase_within`,
as the case `a-failing-bucket-delays-an-erasure` showed. The aim was to erase in time whatever the bucket does, with packs that grow by half at most.

Part of an extent dies in four ways: by a trim, by a shorter `history`, by time after such a change has split its stamp, and by the commits of a group that was added after the move.

## Options

| Option | Verdict |
|---|---|
| A trim waits until its survivors are under another key | It covers only the first two ways, since time and commits can't be refused. It adds a queue of calls and a job to resealing. |
| Extents span no more than `erase_within` | A trim cuts at a position, so it would have to round. `erase_within` can be lowered after the move. At 10 s, a channel's 1,024 extents last three hours. |
| Keys chained by blocks | The cut block's survivors still need the bucket. |
| A chain of keys, with each message compressed and tagged alone | All four ways are local steps. Tokens take 7 to 27 times as much room, and turns 1.4 to 2.1 times. |
| **A chain of keys over one stream, newest first, flushed after each message** | The same, at the sizes below. |

Messages die oldest first. If the stream begins with the newest, a living message's bytes depend on no dead one. What is left to pay is the flush, the tag and the time of each message.
One tag for the extent does, under the key that follows the last message's. Times and lengths go in a list of their own, as gaps, which is smaller than the absolute times were.

These are sizes over those with a single key, from a prototype in Python with made-up messages from the manual's English:

| Flush | Bare tokens | Deltas of 70 B | Chunks of 185 B | Turns | Turns that repeat 32 KB |
|---|---|---|---|---|---|
| zstd, level 3 | 1.52 to 1.63 | 2.04 to 2.25 | 1.96 to 2.08 | 1.00 to 1.08 | 0.96 |
| The same, less its blocks' headers | 1.02 to 1.05 | 1.73 to 1.87 | 1.66 to 1.72 | 0.98 to 1.07 | 0.95 |
| DEFLATE, level 6, less its constant trailer | 1.20 to 1.26 | 1.12 to 1.16 | 1.34 to 1.43 | 0.98 to 1.09 | 10.55 |

I expected one codec to do. A block of zstd costs too much for a token, and DEFLATE looks back only 32 KiB. So each extent is compressed with both, and keeps the smaller.

## Result

`cargo test --workspace --lib chained_keys_cost -- --nocapture` prints the sizes. The times are of one run of a development build on a crowded machine, so they show only the order of magnitude.

| Extent | Plain | Single key | Chained | Growth | Sealing before and after, ms | Opening before and after, ms |
|---|---|---|---|---|---|---|
| 300 bare tokens | 4,303 | 2,235 | 2,456 | 1.10 | 0.06 to 1.5 | 0.04 to 0.3 |
| 20,000 bare tokens | 288,877 | 122,373 | 114,243 | 0.93 | 1.6 to 199 | 0.5 to 13 |
| 300 deltas | 23,463 | 2,788 | 2,971 | 1.07 | 0.08 to 2.0 | 0.04 to 0.4 |
| 12,000 deltas | 941,041 | 89,146 | 99,625 | 1.12 | 1.8 to 122 | 1.3 to 10 |
| 300 chunks of 260 B | 78,441 | 3,148 | 3,809 | 1.21 | 0.1 to 5.2 | 0.04 to 0.4 |
| 3,800 chunks | 993,766 | 31,651 | 44,820 | 1.42 | 1.6 to 61 | 3.2 to 9.2 |
| 1 turn | 1,204 | 726 | 697 | 0.96 | 0.03 to 0.14 | 0.03 to 0.09 |
| 20 turns | 32,751 | 10,166 | 9,193 | 0.90 | 3.0 to 4.2 | 0.14 to 0.35 |
| 500 turns | 808,948 | 185,995 | 173,388 | 0.93 | 11 to 108 | 3.9 to 11 |
| 20 turns that repeat a state | 939,166 | 22,786 | 20,969 | 0.92 | 0.9 to 64 | 0.25 to 3.9 |

Entry 2228 feared that each death by age would have to rewrite its record. Compaction already dropped dead extents, and now moves the key on at the same place.

## Costs

- Sealing takes about 10 µs for a token, so a packing thread does about 100,000 a second, which is far fewer than before. Moving a key on takes 0.1 µs for each dead message.
- Messages that hardly differ took almost no room, and now take some bytes each. Such an extent grows by more than half.
- Whoever has a living key can read the times and compressed sizes of the extent's dead messages.
- A cut extent's dead bytes stay in its pack, and in its `stored_bytes`. After a shorter `history`, a quota can so undercount a channel by up to one extent, until that has died.

## Packs of formats 6 and 7

Leaders reseal every extent once, and then log `Resealed(NEVER)`. A new shard gets that value with its first extent, so it never scans. Until an extent has been resealed, a trim that would cut it is refused, and a split of its stamp waits.
The leader refuses, and not the log, so old entries replay as they did. Resealing only on demand would spare the bucket's traffic, but a shorter `history` and a late group would then depend on the bucket for good.

Two ways remain while the bucket has not taken the new pack: the extent was cut before the upgrade, or a late group commits into it. The first has no fix (2228). To stop the second, a commit would have to be refused,
or a new group would get nothing for as long as resealing takes. Erasure then waits and says so, as it did. [3580](3580-breaking-the-chained-keys.md) closes both with a refusal and an upgrade step.
