# 3732. A skip knows when it was stored

[3730](3730-a-copy-replays-its-original.md) could not tell a copied skip that had ended no turn from the copy's own, if the skip had no life or both channels had the same. Nothing was timed.

| What a skip could record | Verdict |
|---|---|
| Its own position. | The leader logs the body before it knows that. |
| Its channel's name. | A move to another cluster keeps the name. |
| Its cluster's id. | A restore as a copy changes that, and moves no record. |
| **The time of its own storing.** | Chosen for the broker, which stamps body and message from one reading. A backup keeps both, and a raw copy keeps only the body. |
| **The turn's id.** | Chosen for the library, which knows it. Such a skip needs no position in any copy. |

To pass for the copy's own, a skip must now be copied into the same life, in the very millisecond that it names. That takes a live mirror, or a cluster whose clock is behind. Nothing refuses that.

## Old skips

My first guess was that a later `start` of the turn proves that the skip had not ended it. But after three refusals a worker's `start` can follow a real skip. It then runs no handler.
So the proof is a later `start` and then an `end` that is `completed`, `postponed` or `waiting`. That covers each copy whose original had answered the turn. A watcher loads again when it meets such an `end`.

**The rest cannot be known from the records.** Let O be a trimmed conversation whose last record is `{"type":"skip","seq":n}`, which ended no turn, and let the nth kept record be a queued turn's message.

1. Copy O record by record. The turn must stay queued.
2. Copy O as it was before that skip. With an earlier release, commit up to that message and skip it. The turn must be failed.

Both channels have the same bodies and headers at the same positions, and can have the same times. No function of the records is right for both.
The group's position does differ, until the group passes the message. A reader that used it would change its answer then, if the turn had been stopped in the queue, and a stored copy that has been served has lost it. So the second reading stays, as in every earlier release.

## Still open: a copy of a copy

A first copy's own skip names a position of that copy. A second copy sees only that it was stored elsewhere, and asks its life which channel that was. If the original and the first copy share a life, it takes it for the original's.
That was so before, unless all three shared a life, where the old guess was mostly right. This is not proved unknowable: it needs a mark of the channel that both the broker's skip and the library's `trim` can have, and that outlasts a restore.

## A check of the tests that 3730 changed

| Test | Verdict |
|---|---|
| `test_a_trimmed_copy_has_a_turn_that_ended_in_the_queue_as_it_was` | The same assertion, on an easier input. Without its `trim` record no reader could know what position 9 was, and every whole copy has that record. Its stop no longer runs without one, so that case is back. |
| `a_skip_of_a_turn_leaves_a_record_and_a_refused_one_does_not` | As strict: it compares all bytes. It now also checks that `time` is the message's own, after a restart. |

The property test of copies failed on three planted bugs: no test of the time (4th case), no turn for a copied skip (1st), and no move of a turn that had ended in the queue (73rd). It ran only 32 cases, and now runs 2,000, half of them in the same life.
