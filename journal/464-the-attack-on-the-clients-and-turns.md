# The attack on the fixes to the clients and to turns

Someone who wrote none of the fixes in entries 360 to 368 and 380 to 385 tried to break them.

| What was tried | What happened |
|---|---|
| A borrower that names its producer `loan` | It passed every limit. [Fixed](460-a-borrower-passed-every-limit.md), with one case left open. |
| `cluster wait` beside a node with other keys, and with a bad token beside a frozen node | Both were misjudged. [Fixed](461-cluster-wait-misjudged-a-token.md). |
| Signals anywhere in the library, on Python 3.10 to 3.12, through failovers and suspensions | 3.10 skipped messages. [Fixed](462-python-3-10-still-skipped-messages.md). |
| 60 watchers of one full conversation | **The server grew by 1.4 GiB.** [Journal 572](572-each-watcher-held-its-own-copy.md) fixed that later. |
| Many messages of small nested objects | `send` refused after 12 MB, and three watchers took 63 MiB. |
| 30 conversations at all three limits on what is unread, with stops and interruptions, while six servers and six nodes were killed | All 1,020 accepted messages ended in order and with the right text. None of the 2,754 refused ones was stored. |
| A thread that drops the future of each send | The channel recovered. |
| The two tests of the Python adapters, on the old adapters | Both fail, as they should. |
| Twenty silent nodes, for the TypeScript client | Without its bound it made 120 relayed attempts. That is now a test. |
| The audit's act `agents` | It passed, with 90 turns taken over. |

**Why `many-watchers` was left open.** Each watcher parses its own copy of the conversation. A bound for each conversation would refuse a real audience, and an attacker would use several conversations.
A bound for the server would let one user shut out the others, since the library does not know whose a connection is. Watchers that share one transcript would end it for one conversation, but not for many.
