# 4202. A review of the client's memory and the outboxes

Somebody who had not written [4150](4150-a-short-turn.md) and [4151](4151-an-outbox-for-the-feed.md) read them against the manual.

| Find | Fix |
|---|---|
| `channel purge . --force` deleted the outboxes, and with them events that the feed had yet to take. | A purge passes over them, as it does over the feed. |
| A client that had read a queued message without `consume` remembered it without its headers. With a renewed token its handler then got none. | A server that begins forgets the conversations with unfinished turns. |
| The memory's bound did not count the headers of loaded turns. | It does. |

**Left as it is.** If an operator lifts `holds_turns` and shortens `history`, a client that remembers a conversation still sends to it and answers it, where any other refuses. Its history is right, though older than the topic keeps.

Trims, deletions, expiry, restores and takeovers gave no way past the conditions on a message and a `start`, since each moves the position, the life or the generation.
