# Packing keeps subjects apart

This is a review of [packed frames](4130-packed-frames.md) by someone who did not write them.

## The leak

On links and from clients, a key has the session and the payer. A delivery's key was only its hold, because a stored message does not name its sender. So a subject that may send to a
channel but not read it, and that sees the lengths on the reader's connection, could test one whole value of each field with each message.

| Option | Why not |
|---|---|
| Never compare bodies on the way to clients | By the figures of 4130, events would take about 200 B between zones, not 120. |
| Leave out only names and punctuation | An answer's id is most of what is saved. |
| Mark the delivery at which the sender changes | It fails open. A large message bypasses its slot, so the mark is lost and the next guess meets the old body. |
| Store the sender with each message | It needs a new format, and bytes on every disk. |
| **A writer tag in the key** | |

A record already lists its writers, for quotas. If it has only one, that one wrote its last message, and the leader adds a keyed hash of the subject to the delivery or the page. Anything else is
`UNKNOWN_WRITER`, and is not packed. I first meant to tag every message of such a record. That is wrong, since a small writer's part is rounded to nothing when a large one's messages leave.
So with tokens, backlogs, pages of several messages and channels of several writers go to clients whole. Without tokens there is no tag, since whoever may send may read.
Text that one subject sends to one channel is still compared, whichever of its own users wrote it.

## Other finds

| Find | Now |
|---|---|
| The 131,072 slots of clients could take 320 MiB, on a node of any size and outside its budgets. | They take at most a quarter of `--max-buffered-bytes`, which shrinks with the node. By default that is 78,000. |
| Slots went by bytes a second and never came back, so two fast replays took half of them for good. | Beyond 64, a grant is at most eight times what has been used. |
| A client's frame of 4 MiB could hold four million operations that stand for nothing, which were read outside any time slice. | A packed frame over eight times what it may stand for is refused unread. |

I found no wrong byte, and no panic.

## CPU

With random bodies, packing's own functions had about 11% of the nodes' samples in a build without LTO. None had over 2.3%: unpacking had 3.6%, packing 5.9%, and the checksums and searches the rest.
The packer looked each key up three times, and now does once. The machine's load was 100 to 280, so I could not measure that. The large step left is to pack an entry once for both followers,
which needs their links to share slots.
