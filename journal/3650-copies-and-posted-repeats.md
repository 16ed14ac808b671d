# 3650. A start stands in for its message, and a doubtful interrupt waits

[3560](3560-breaking-private-messages-trims-and-lists.md) left two wrong answers, each with an expected failure. Nothing was timed.

## A copy lacked the turns that a trim had carried

Only the `trim` record names them, by positions that a copy does not have.

| Option | Why not |
|---|---|
| Never cut inside a queue. | A conversation that always has a queue would never be trimmed, and stored ones would still copy wrongly. |
| Refuse to read such a copy. | Stored copies would no longer open. |
| Add a command that exports a conversation. | A raw copy would stay wrong. |
| Give the turn the position of its `start`. | This was my first guess. A later message often lies before that `start`, so the order would be wrong, and the `start` not that of the oldest unfinished turn. |

**Chosen:** a `start` with content adds its turn ahead of the queue, whose turns each move up one position. That happens only while the summary has every id, so a late `start` of a stopped turn revives nothing.
No checkpoint or cut is taken across a move. A `start` now repeats the parent too. For a stored one the parent is the previous turn, so a carried turn's branch is lost in a copy.
A copy's `trim` record gives it the title that it has taken over. A trim of `34fe1255` does not say which record it follows, and is void if its turns are older than the channel's first message. One of `a6452b6b` has no time to compare.

**Still open,** with an expected failure: a `skip` names a position, which is another in a trimmed copy, and a turn that was stopped in the queue does not move.
To move finished turns too would make readers disagree, since some have forgotten them.

## A posted repeat of an archived id interrupted

A reader has only the latest ids, and must decide from the records so far.

| Option | Why not |
|---|---|
| Keep all ids in each checkpoint. | At 10,000 turns that is 107 kB for every eight turns. |
| Have readers look the id up. | Trims move and shorten the archives, so readers would disagree, and stored repeats that were answered would vanish. |
| Ignore an unchecked interrupt in a long conversation. | A real one would be lost without a word. |

**Chosen:** what a reader cannot know waits for a worker. An unchecked message neither interrupts nor ends until a worker has looked its id up.
The rule holds from a record with `defers`, so stored conversations mean what they did. One that had archives before the upgrade gets that record with its next `start`.
At first a stopped turn in doubt could still start. With 20,000 cases, the property test of cuts found that a trim then lost the stop. Readers now ignore that `start`, as for any stopped turn, and no cut carries such a turn.
The price is that a posted interrupt in such a conversation needs a server. A POST wakes no suspended channel, so behind a waiting turn it acts only when the wait ends. It was shown at once before, but not answered any sooner.

## A check of the tests that 3560 changed

| Test | Verdict |
|---|---|
| `test_a_quiet_folder_s_index_loses_an_expired_name` | As strict. The assertions and the bound are the same, and a POST is the harder input. It no longer covers a folder without a server, which the design has given up. |
| `test_a_conversation_that_outlives_its_folder_s_index_is_listed` | As strict about what is listed. It is looser about the mark, which any later list may now write instead of the first. A missing mark costs only time. |
| The case `a-full-quota-refuses-a-trim` | As strict about its promise: a refusal by the quota still fails it, and so does a trim that takes nothing. It accepts `Busy`, as the contract now does. |
