# Adapters in a topic with other settings

[The adapters check their topic](381-an-adapters-topic-expired.md) only before they write, and only for expiry.

| How it showed | Cause | Fix |
|---|---|---|
| After a topic's `history` had been short for a while, the Claude store loaded part of a transcript as if it were whole, and a resumable stream resumed from its middle. A2A's store could deny a task. | Readers started at the oldest message that was held. | A channel that has lost its first message is an error. |
| An append to a transcript that had lost all of its messages never returned. | It took the channel for absent, required that, and tried again for ever. | It requires the channel's real end. |
| With a low `max_message_bytes`, a burst of text ended a resumable stream as abandoned, and a large batch or task was refused. | Pieces were cut for the limit of 1 MiB. | They follow the topic's limit. |

**Tests.** The last two in `test_claude.py` and in `resumable-stream.test.ts`.

**Cost.** One more read when a transcript is absent or begins with a split record. A transcript that has lost its start can be read only with `runnel read`.
