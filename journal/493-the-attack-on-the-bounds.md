# The attack on the bounds, and two queues that were not counted

This covers the fixes in 400 to 413, and the unasked pong of [366](366-a-slow-frame-looked-like-a-dead-node.md). Three findings have entries of their own: 490, 491 and 492.

**Turns that went stale all at once.** The limit of [403](403-stale-turns.md) is checked only when a turn is added. A connection could queue 250,000 follows, drop them
with one `Open`, and keep their turns. With `--max-buffered-bytes` at 256 MiB, 58 such connections took 606 MiB. Stale turns now count against that limit. With it at
96 MiB, 50 connections took 368 MiB before and 239 after, including the follows that were still live. The test is
`host::clients::tests::the_turns_of_follows_that_are_dropped_all_at_once_count_as_stale_until_they_are_used_up`.

**The queue of `read` and `list` calls** kept the memory of its largest burst, for each session in each shard. It now shrinks. This was found by reading, and has no test.

| What else was tried | Result |
|---|---|
| 300 connections of one subject attach 1.2 million channels on one node (`one-subjects-holds`) | None is refused, and the node has 450 MiB. |
| 8,000 unread HTTP/2 reads of 1 MB, plain, listed and live | The node grows by 470 to 800 MiB, and no further. |
| The node's limits on holds and follows, through real calls | They hold. The test is `shares::one_subjects_connections_get_seven_eighths_of_a_nodes_holds_and_follows_and_give_them_back`. |
| Starving or reordering postponed frames, by reading | They have their own room in every turn, and nothing more is read from their connections meanwhile. |
| The last line of the log, by reading | An error, a panic and a stop each wait for it. It is lost only if the reader is more than 2 s behind. |
| The unasked pong, by reading | No client pairs pongs with pings. A client that trickles gains nothing that pings would not give it. |
