# 3730. A copy replays its original

[3650](3650-copies-and-posted-repeats.md) left two wrong answers in a raw copy of a trimmed conversation. Nothing was timed.

## A skip names a position of the original

With a real operator's skips of `a` and `b`, the copy also failed `c`, `d` and `e`.

| Option | Why not |
|---|---|
| The broker writes the turn's id. | It would have to read and parse the message, and stored skips have none. |
| The broker writes the distance back to the message. | The leader logs the body before it knows its position. A condition on the end would refuse skips of a busy turn. |
| Never cut before a skip. | A skip can come after the trim. |
| Refuse such a copy. | The copy does have the answer, in its `trim` record. |

**Chosen:** a reader that has met another channel's `trim` restores the original from its state, replays the records at their old positions, notes the id of each turn that a skip meets, and reads again.
The summary keeps that, so readers from a checkpoint do no more work. Other conversations pay nothing. A copy whose checkpoint is from an earlier release keeps the meaning that it had, so that all its readers agree.

A skip after the `trim` record may be the original's or the copy's own, so a skip now has its channel's `life`.
Without one, or if the two lives are equal, it is the original's if it names no earlier record, or meets a turn there that still goes on: an own skip takes only the first unread message, and cannot have passed that turn.

**What no record can tell:** such a skip, after the last trim, that ended no turn in the original, and whose number is that of an unfinished turn in the copy. It has the same bytes as the copy's own skip of that turn, and is read as that.
A copy that leaves out the `trim` record has no original to replay. The expected failure had such a copy, so it was given that record.

## A turn that ended in the queue

3650 feared that to move finished turns would make readers disagree, since some have forgotten them. But a watcher loads again after each move, and only those after the latest checkpoint move, which every other reader has.
The search for a cut does forget turns, so it now takes no cut before the last move or copied skip. That replaces its clearing of pending cuts.

## Found on the way: repeats

A posted repeat of a trimmed message became a new turn in the copy, and a repeat of a trimmed stop with a `key` stopped the next turn. The `trim` has those ids and keys, so the copy now keeps them too, in up to 8 kB of each checkpoint.
A message whose sender has checked its id still counts, since a stored copy may have answered it.

`a_copy_of_a_trimmed_conversation_has_its_turns` compares a copy with its original on random records.
