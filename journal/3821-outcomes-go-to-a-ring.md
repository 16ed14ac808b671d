# Outcomes go to a ring

## The problem

With [streams](3820-a-fold-repeats-its-sends.md) and rows, sessions were the largest part of a follower's profile: about two fifths. Each call missed the cache for its
session, for the oldest outcome that it dropped, and for the place of the new one. Nearly no outcome is ever read.

## Options

1. **Update a session once for each group of its sends.** Not built. In `tokens`, 300 sessions share 333 sends of an entry, so most groups
   would have one send. It may pay with far fewer shards.
2. **Charge a session for `last - oldest_awaited` outcomes.** Not built. It would charge for reads and follows, which take numbers and leave no outcome.
3. **One ring for the shard, with a chain for each session.** A session's outcomes in the ring have consecutive numbers, so it drops them by
   arithmetic, and its count stays exact. It files them at a gap in its numbers, and when it has 64, since a lookup walks the chain. All are filed
   when the ring has 4,096, and before a checkpoint or a split. So no byte of a checkpoint changes.

The third was chosen. A property test compares it with a plain map.

## What it gains

Nanoseconds for a send on a follower, from the runs of journal 3820 with huge pages:

| | Named sends | Rows |
|---|---|---|
| Without the ring | 383, 424, 317 | 380, 323, 289 |
| With it | 340, 361, 306 | 422, 322, 271 |

That is perhaps 20 to 40 ns a replica, and no more than the noise. Filing takes back a good part: a quiet session keeps its last outcomes until its next call, so
they are nearly always filed. A larger ring would file less often, and was not tried. A busy shard's ring takes 128 KiB, outside the sessions' budget.
