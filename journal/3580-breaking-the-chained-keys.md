# 3580. Breaking the chained keys, and closing what old packs left

## What was tried

[3460](3460-chained-keys.md) and [3461](3461-garbage-waits-30-days.md) were read for a key that outlives its message, in records, log entries, transfers and backups, and for a key or nonce that is used twice. None was found.
Each seal draws a new key, a piece's key is the half of a hash that the chain does not go on from, and the outer key is never stored.
Both codecs gave back 3,672 messages of sizes around their buffers' edges, and every extent that was cut short was refused. The five mutants of those entries each failed their test.

## What broke

**A group that was added after the upgrade could commit into an extent with a single key.** The control group now refuses a new group until a leader of every shard has reported that it has none.

| Option | Verdict |
|---|---|
| Refuse the commit | The worker has done its job by then, and would do it again and again. |
| Deliver nothing from such an extent | A skip or a stored position needs no delivery, and loans would lapse meanwhile. |
| **Refuse the group** | One operator gets one clear error. A shard that has not reported counts as unsafe. A seat remembers that all were safe, so later failovers refuse nothing. |

Its cost: one damaged old pack keeps new groups out of all topics, until it is copied back or its channels are deleted. The same refusal for `history` would have removed the rule in `restamp.rs`, but an operator may need that change to make room.

**The earlier release can have set an extent up to be cut by time alone,** by splitting its stamp or by a late group's commit. No refusal stops time, and keeping such messages alive would only leave them readable for longer.
So the changelog has the operator erase first and suspend the `history`, and status now says when resealing has ended. Before, nothing did.

**Every backup and restore decompressed each extent to check it.** The tag proves the same, in the time of the last column.

## CPU

The best of nine runs, in ms, of a development build on a crowded machine. The first figure is with a single key, as `34fe1255` seals.

| Extent | Sealing | Opening | Checking |
|---|---|---|---|
| 300 bare tokens | 0.02 to 1.1 | 0.02 to 0.18 | 0.03 |
| 70,000 bare tokens | 5.4 to 312 | 1.9 to 49 | 7.7 |
| 12,000 deltas | 1.4 to 89 | 0.56 to 8.8 | 1.1 |
| 3,800 chunks | 0.67 to 37 | 0.22 to 3.2 | 0.35 |
| 20 turns | 0.12 to 1.8 | 0.05 to 0.19 | 0.01 |
| 500 turns | 3.1 to 59 | 0.77 to 4.3 | 0.16 |

So sealing takes 15 to 62 times as long, and opening 4 to 26 times. That is left, and the manual's limits have the rate. An extent of 12,000 identical deltas grew from 20 KB to 68 KB, which is far more than half.

## Changed tests

All are as strict under the new contract. The simulator's tests look for any key of the chain, and the cases prune again 31 days later. The two deleted cases needed trims that reseal, and their twins in the simulator use old packs.
