# Nameless messages in the store

## The problem

A token of 100 B takes 167 B in each log, and 41 of those are its channel's name. Rows log the name once, so the store gets messages that lack it.
The store used the name to check a read, to find a message's record, and, through the stored length, to count sizes. This entry has the first and the last, and [3881](3881-reclaiming-without-names.md) the second.

## What a read proves

The name never identified a message. A named message does not have its position, so another one of the same channel, or of an earlier life, always passed. Three things share the proof:

| | Shows |
|---|---|
| The index, whose blocks have checksums | Which location a position has. This alone says whose message it is. |
| The message's CRC, and the check that its segment still exists | That the location is exactly one whole message, and not a part of a recycled file. |
| The topic and the name, or its hash | That the first has no bug, and that the disk has not put another block there. |

So a wrong answer needs a wrong location that is exactly another message of the same topic, and then a collision: one in 2^32. A client can choose names that collide, but
gains nothing without that fault, because nothing is looked up by the hash. A test keeps two colliding channels apart through reclaiming and erasure.
A repair takes the name from its tombstone, which must have one, so a tombstone without a name is malformed.

| Hash | Verdict |
|---|---|
| The routing hash, as first designed | A shard owns a range of it, so a shard among 1,000 has 22 bits left. It is linear, so similar names collide in patterns. It needs the topic's name, which a read of a topic that no checkpoint has yet lacks. Its one use, finding the heir after a split, is served by the life. |
| **32 bits of the name's XXH3** | Chosen. A key is enough to check it. |
| A hash of the position | It would prove more than the name did, but the leader encodes a message before it has a position. |

## Sizes

Stamps, limits and quotas count a message at its size with the name. Backups and packs hold only times and contents, and restore named messages, so neither changes.
But `Job::Measure`, which splits stamps and discounts trims, added up the lengths in the index, and those don't say which messages are nameless.

| Option | Verdict |
|---|---|
| Count stored sizes | A restored channel would have other sizes than its stamps. |
| Infer it from the stamp's total | Exact only if all or none are nameless. A stream's first message is named. |
| Store the counted length in the index | Reads would overshoot the message, and erasure would spare its neighbour's bytes. |
| A flag in each location | Exact and needs no read, but changes tails, runs, moved entries and every comparison of locations. Not built. It is the next step if measuring shows in a profile. |
| **Read the messages** | Chosen, for shards with `Summary::has_nameless` only. It costs what a replay of those messages does. |

A message that is damaged while it is measured counts at its stored length. The count is then off by less than its name, until its stamp goes.

## Crossing it

Half of the messages in the store's own tests are nameless. They also passed with none and with all, apart from one that counts lookups by name, and now asks for names.

The simulator crossed it in two ways, over every family of faults and with splits and a bucket. Each run ends by comparing the replicas.

| Writer of nameless messages | Seeds | Failed | Messages moved; repaired; erased |
|---|---|---|---|
| A hook that logs a share of the sends twice, and has the index list the nameless twin | 289 | 1 | 251,589; 285; 7,461 |
| An early version of rows, of which 93,304 were written | 438 | 0 | 333,679; 440; 5,383 |

The last column counts named messages too. The seed that failed, 22000001, fails alike with no nameless message: a read since a time begins early over round trips of 800 ms, which the guarantees allow.
The hook is the commit "Store a share of the simulator's messages nameless". Rows were ready first, so it never landed. Its doubled log also changes which segments are worth emptying or sorting, so it is a poor model of that.

Of 89 scripts on damage, erasure, history and sorting, two failed with twins for every send. One, on cold history, passes with rows. The one on sorting fails with those early rows too: a node that has caught up sorts 4 segments in place of 12, while the others sort 32.
