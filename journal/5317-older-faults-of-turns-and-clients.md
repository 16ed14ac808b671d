# 5317. Older faults of turns and clients, looked at again

**Found by** earlier reviews, whose entries are linked.

| Fault | Now |
|---|---|
| An outbox whose client had ended waited for a sweep, up to two hours ([4151](4151-an-outbox-for-the-feed.md)). | **Fixed.** While there is a feed, each server inspects the 64 outboxes once a minute. More sweeps would each ask every shard. `test_a_running_server_forwards_the_outbox_of_a_client_that_has_ended` |
| A client that remembered a conversation missed that a shortened `history` had taken its start ([4202](4202-a-review-of-memory-and-outboxes.md)). | **Fixed** for as long as the topic has that setting: it then loads first, as any other client does. If it makes no call until `history` is never again, it goes on with the right history. `test_a_client_that_remembers_a_conversation_notices_that_it_has_lost_its_start` |
| An import passed over a half-imported turn ([4381](4381-a-half-imported-turn-was-never-stored.md)). | Fixed in [4608](4608-a-line-with-more-passed-for-a-repeat.md). |
| A refused line held up a follower ([4382](4382-two-hangs-and-a-graph-without-signs.md)). | Fixed in [4607](4607-a-refused-conversation-held-others-up.md). |
| A client held 462 MiB beside a limit of 128 ([4230](4230-the-check-of-relief-and-scattered-replicas.md)). | **Traced, and bounded.** See below. |
| A commit can pass a message that a race's loser has read and dropped ([3690](3690-three-guesses-replaced.md)). | No fix exists. A program that reads a message and drops it makes the same calls as one that reads it and has used it. Go and Rust return a message only to their caller, so they have no unread loser to guard against. |
| A poison message kills five to ten servers, and is tried for ever ([3610](3610-drains-or-back-offs.md)). | Still so, and the manual says it. An innocent turn beside it dies just as often, so a last attempt fails innocent turns, or needs the drains that 3610 built and measured at over 127 s of delay. A handler can give up at `turn.failures`. |
| A stalled sink keeps a deleted conversation's name in the feed. | No fix exists beside the feed's own promise. That sink is owed the name, to bill its turns and to delete its own copy, and whatever it can read later is not erased. Removing its group ends both. |

## A client's memory

A Python client sent to three frozen nodes until it was refused, and kept its futures. Each size ran once, at a machine's load of about 55.

| Body | Unanswered calls | Growth |
|---|---|---|
| 500 kB | 268 | 135 MiB |
| 20 kB | 6,711 | 138 MiB |
| 512 bytes | 262,144 | 420 MiB |

So a call takes 1.1 KiB besides its body, and the two bounds together allow about 420 MiB. The manual now says so.

## `consume | cat | head -1`

[4692](4692-commands-committed-a-pipe-s-buffer.md) commits what the next program has read. Beyond that no command can know. In `consume | cat > file` and in `consume | cat | head -1`, `cat` makes the same reads, and if the output fits in the second pipe it even ends well in both.
One must commit everything, and the other one line. Linux shows that the next program writes to a pipe, but so does `jq` in `consume | jq | while read`, and a filter that buffers a line looks like one that has dropped it. Refusing all such pipelines would end uses that lose nothing.
`-n` bounds what is taken, and `--no-commit` takes nothing. The expected failure is `test_consume_commits_nothing_that_a_later_program_of_its_pipeline_has_not_read`.
