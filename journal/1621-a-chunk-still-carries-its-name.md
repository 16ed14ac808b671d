# A chunk still carries its channel's name

## The problem

The disk is the final limit, and the goal for `tokens` is 550 B of writes for a message on three nodes. At `a771935f` it took 621 B. In each replica's log, a message of 100 B was:

| Part | Bytes |
|---|---|
| Tag, session, number, `awaited`, fingerprint and length | 12 or 13 |
| The previous send's number, while that is unanswered | 3 or 4 |
| Checksum, topic, time and count of headers | 12 |
| The name | 41 |
| The body | 100 |

## Options

Only the first was built. The others' figures are computed.

| Option | Saves for a message | Verdict |
|---|---|---|
| **The distance to the previous send goes into the tag** | Up to 12 B of disk and 8 B between nodes, and most under overload | Chosen. Overloaded runs wrote 617, 569 and 558 B, against 650, 619 and 598 ([1620](1620-what-a-message-costs-the-workers.md)). That is more than the tag explains, and the rest was not traced. |
| One envelope for a session's sends | Next to nothing | An entry seldom has two calls of one session. |
| A handle in place of the name on the client's wire | 44 of 680 B on the network, and nothing on disk | The leader must put the name back for the log, which is one more cache miss for each message. It needs a bounded table for each connection and shard, in every client too. |
| The life in place of the name in the log | About 110 B of disk and 75 B between nodes | This is the one that counts, and it is left to do. |

## What the last one needs

A stored message says whose it is, and five things rely on that.

- **Replay** loads a record by the name in the command. After a restart it would need a durable map from lives to names.
- **Reclaiming and erasure** find a message's record by its name. Without it they must scan the topic's records, as they do for damaged bytes.
- **Reads, repair and transfers** compare the name to notice an index that points to the wrong bytes. The life could do that.
- **Erasure and splits** must cover the new map, because names are users' data. An expiry writes nothing, so no entry would remove a name from it.
- **A send that races with expiry** begins a new life, so it may not name the old one. The leader can know that only for a channel with unread messages.

The nodes ran out of CPU or waited for each other well before the disk: 3M messages of 570 B are 1.7 GB/s, and the machine writes 2.0 to 2.9.
So the CPU came first, while the store's reclaiming and its keys were both being rewritten.
