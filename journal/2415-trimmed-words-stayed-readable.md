# Trimmed words stayed readable

**How it showed.** An independent test of turns and adapters found it. After a trim and an erase, `runnel read` printed them (`trimmed-words-stay-readable`).

**Cause.** Each checkpoint and each `trim` had the title, which is the start of the first message. And a trim cuts at the first message that it keeps, which lies before a trimmed answer if it was queued.

**Fix.** Checkpoints have only the title's position. A `trim` has a title only if it takes the latest rename. Otherwise the oldest message that is left gives it.

**The queued part** was fixed [later](2459-a-queued-turn-kept-a-trimmed-answer.md). The `trim` could carry copies of the queued messages, and cut behind the answer. That was designed and not built: the record is at the channel's end, so the copies would outlast their own turns' trim by a whole `keep`. Refusing to cut inside a queue never frees a conversation that always has one. A channel of its own for the copies would work, once no sweep of a6452b6b can commit it.

**Test.** `test_a_trim_leaves_no_copy_of_an_earlier_title`.
