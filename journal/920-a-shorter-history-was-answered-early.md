# 920. A shorter history was answered while far older messages could be read

**How it showed.** The author of [790](790-a-shorter-history-kept-old-messages.md) named it. Just after `history` had been shortened to 20 s, and that call answered, a message of 39 s could still be read.

**Cause.** The answer waited until every shard had the setting, but not for the passes that look the messages' times up.

**Fix.** Each shard's report of its topics also names those whose pass is unfinished. A call that sets a topic's `history` is answered only when no shard names that topic. A repeated call waits too.
Other calls, and the confirmation of the topics, do not wait.

| Option | Why not |
|---|---|
| Readers wait for their own channel's split | A shard makes one search at a time, and none under overload or without headroom. Every reader of the topic would wait behind that, in place of one operator. |
| Finer stamps | No record of bounded size has every message's time. |

**Cost.** A shortening is answered a few ticks later in a small topic. A node goes through at most 20,000 channels a second, so by that figure 1.2 million channels on three nodes take 20 s or more, and longer if many need searches.
The call then ends as unknown, and so it does while a node that leads is overloaded or has no headroom. The change takes effect as soon as it did before. A beat has one more field.

**Tests.** `history::a_shorter_history_is_exact_as_soon_as_it_is_answered`, with the mutant `history-answered-before-the-split`, and the same through a failover, with `history-new-leader-reports-no-split`.
There the reads go on hanging for 2 s under the new leaders, which must not answer meanwhile.
That test used to require an exact answer while every node's reads hung. Nothing can give that, since the same record stands for messages that must stay. It now frees the disks if the call is still waiting after 500 ms, and then judges every message.
