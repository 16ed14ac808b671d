# A queued turn kept a trimmed answer

**How it showed.** An independent test of turns found it. If the next message had come while a turn ran, that turn's steps and answer outlasted its trim and an erase (`trimmed-words-stay-readable`).

**Cause.** A channel can lose only its start, and a trim cut at the first message that it kept, which lay before that answer.

**Fix.** A trim takes every record of its turns, and so the queued messages too. A queued turn's first `start` repeats its content, and the `trim` record has the rest of its message, so the turn keeps its cursor, times and parent. The copy lies among that turn's own records, and goes with them.
That needs the queued turns to have ended, since the broker keeps whatever is unread, and to have copies, which none has that was stopped in the queue or that `a6452b6b` has answered.

**Still open** is what is left. There a trim only hides the answer, as before, and a later trim takes it (`test_a_trim_takes_an_answer_that_lies_behind_an_unfinished_message`). The first version left such turns untrimmed instead. An independent test showed that one wait then kept old words in every read and in the model's history, and on disk all the same.
It also found a turn that never started, since a quota had no room for its copy. Such a turn now starts without one. And a checkpoint by `a6452b6b` dropped what a trim had carried, so a reader that meets one now reads the `trim` record too (`test_an_earlier_library_s_checkpoint_hides_no_carried_turn`).

| Option | Why not |
|---|---|
| Copies in the `trim` record | It is at the channel's end, so they would outlast their own turns by a whole `keep`. |
| Copies in another channel | That would need its own expiry and deletion, which earlier libraries do not do. |
| Cut only where nothing is queued | A conversation that always has a queue would never be trimmed. |
| Commit a queued message once its `start` has a copy | Skips, wakes and failures all go by the first unread message, and an earlier library would fail the turn as skipped. |
| The broker blanks single messages | Reads, backups and cold history all rely on positions without holes. |

**Cost.** A queued message is stored twice. A trim that takes anything reads those records twice. A library of `a6452b6b` does not show the carried turns, which have all ended, and were sent before the trim's limit.
Answers that an earlier trim has left stay until the next.

**Test.** `test_a_trim_inside_a_queue_leaves_no_word_of_its_turns_and_all_of_the_others`, and the property `a_reader_from_any_cut_has_the_same_turns_as_one_from_the_start`.
