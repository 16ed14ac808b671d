# 4933. Four bugs that a second look left open

## A live clone prunes its killed original

A reader who had not written [the proof](3461-garbage-waits-30-days.md) tried to refute it, and it stands. Whatever the original wrote before the cloning is the clone's too, and it writes nothing after.
Some hypervisors give a clone a new generation id and keep a migrated machine's. That would cover those only, and no machine was at hand to try it. To refuse after every restart would pass the case, whose clone is a new process, and miss a real one.

## A key that was cut before the upgrade

[The proof](3713-a-cut-single-key-cannot-go.md) for a failing bucket stands. For one that only takes no uploads, nothing was built. No key opens only the end of such an extent, so the nodes would have to keep its living messages, up to 1 MiB for each extent.
That needs a new kind of entry, and so a new format, with backups and transfers that know of it.

## A salvage from a fresh copy

`ecdfafd5` has an export keep the segments of its checkpoint while it sends, unless the disk is short. `a-salvage-blocks-a-conversation-whose-messages-were-read` then passes, with 0 of 150 blocked.

A node returned over narrow links, beside 5 MB/s of messages with a short `history`. These are a sender's largest folder in MiB, in two runs each, with development builds on a busy machine and under 0.3% of steal:

| Load | Today | With it |
|---|---|---|
| 12 shards, copied in 12 s | 321, 354 | 353, 354 |
| 12 shards with 600 MB that stays, copied in 130 s | 1,194, 1,198 | 1,192, 1,197 |
| The same in 96 shards, unfinished after 220 s | 1,586, 1,623 | 1,739, 1,750 |

We had expected a larger cost. It is not merged, for three reasons. A short disk still leaves messages out. Each export keeps what an overlapping one has kept, so a long rebuild may reclaim nothing until the disk is short, which also ends the keeping of its log.
And neither that, at full rate, nor the simulator's faults were run for lack of time. Five tests of the store that rely on messages being left out would need a short disk.

## A quota charges another writer's bytes

`231dfbcc` keeps the writers' parts in their order, up to 16 stretches, and takes what leaves from the oldest. The encoding is the same, and `a-quota-charges-another-writer-s-bytes` passes.

It failed beside `38686322`. After two subjects had taken ten turns in one channel, `runnel compare` found the replicas different, where today's build agrees. It changes what an entry does, so it needs a new format.
A conversation's two writers would also fill all 16 stretches, which makes its record about 140 bytes longer and takes it off the fast path. A leader can't mend it alone, since no message names its writer.
