# Appends: one command, judged in the log

**The problem.** Durable Streams wants a channel with a content type, a close, a ttl, an order and producers, and a JSON array to become several
messages at once. Any node may take the request, so none of it can live in the HTTP layer. A channel that uses none of it must pay nothing.

| Question | Chosen | Instead of, and why not |
|---|---|---|
| Several messages | One command that holds whole messages | A send for each can be cut by a limit or a failover. One stored message with parts would change reads, runs, reclaiming and transfers. |
| A condition that fails | A verdict, kept as the session's outcome | A refusal has only a code, and the answers need the end, the due `seq` or the epoch. Judged afresh, a retry of `ADDED` would be `REPEATED` or `OUT_OF_ORDER`. |
| Where form and producers live | In the record, behind a bit of its counts | Keys of their own would need a second load before applying, and their own expiry, compaction and transfer. |
| A producer's name | 16 bytes of XXH3 | 1,024 names of 255 bytes would make a record of 270 KB, which each call decodes. |
| A ttl | A shorter `idle`, judged in the same place | A timer would write at each death, and would need promise 8 proved again. |
| Telling a holder of the end | One past the last position counts as delivered | A flag in the hold would have to be cleared for each life and each `reattach`. |

These were reasoned, not measured against each other.

**What it costs.** Applying an append of 100 bytes takes 0.7 µs with one producer, in a record of 44 bytes, and 20.5 µs with 1,024, in 19,475 bytes.
That is the price of one record for everything: a busy channel with a thousand writers takes 2% of a core for each 1,000 calls a second.

**What was nearly missed.**

- Each message carries its channel's name. 10,000 of them with a name of 255 bytes come to 3.6 MB, and the log asserts at 3 MiB.
  The leader now refuses an append that is over 2.5 MiB as stored.
- Checkpoints came by calls and bytes, but each message and each unsaved record holds memory until the next. Both now count.
- A topic without groups added every message to its unread bytes, and only a commit took them out. `streams` would have filled up under `max_unread_bytes`.
- A birth was counted at `seq` 1, which is wrong for a channel that is made empty.

**A wrong guess.** An outcome with three numbers of 53 bits and a verdict seemed to fit the 24 bytes of the others. It did not while the enum's tag lay in the padding of a
`Paused`. A compile-time assertion found that, and holds it now.
