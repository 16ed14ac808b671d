# A queued turn kept a trimmed answer

**How it showed.** An independent test of turns found it. If the next message had come while a turn ran, that turn's steps and answer outlasted its trim and an erase (`trimmed-words-stay-readable`).

**Cause.** A channel can lose only its start, and a trim cut at the first message that it kept, which lay before that answer.

**Fix.** A trim takes every record of its turns, and so the queued messages too. A queued turn's first `start` repeats its content, and the `trim` record has the rest of its message, so the turn keeps its cursor, times and parent. The copy lies among that turn's own records, and goes with them.
A cut waits for the turns that were queued at it to end, since the broker keeps whatever is unread. One without a copy, as all are that `a6452b6b` has answered, is trimmed together with those before it. No turn is ever reported as trimmed while its words stay.
If only messages and stops follow the first queued message, the cut lies before that, as it did. The first version lacked this, and an existing test caught it.

| Option | Why not |
|---|---|
| Copies in the `trim` record | It is at the channel's end, so they would outlast their own turns by a whole `keep`. |
| Copies in another channel | That would need its own expiry and deletion, which earlier libraries do not do. |
| Cut only where nothing is queued | A conversation that always has a queue would never be trimmed. |
| The broker blanks single messages | Reads, backups and cold history all rely on positions without holes. |

**Cost.** A queued message is stored twice. A trim that takes anything reads those records twice. A library of `a6452b6b` does not show the carried turns, which have all ended, and were sent before the trim's limit.
Answers that an earlier trim has left stay until the next.

**Test.** `test_a_trim_inside_a_queue_leaves_no_word_of_its_turns_and_all_of_the_others`, and the property `a_reader_from_any_cut_has_the_same_turns_as_one_from_the_start`.
