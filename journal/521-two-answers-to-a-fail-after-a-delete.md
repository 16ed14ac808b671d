# 521. A `fail` after a delete had two answers

**How it showed.** `overlapping-faults` could meet a `fail` that was refused with `WRONG_POSITION`, which a program that never skips had no reason to expect. `runnel bench` does not expect it either.

**Cause.** A `fail` for a deleted message has always got `NOTHING_UNREAD` while the name had no channel. [The check of its round](313-a-late-fail-after-a-skip.md) gave it `WRONG_POSITION` once
somebody had sent again, so a race decided between two errors that meant the same.

**Fix.** It gets `NOTHING_UNREAD` either way, and still counts no attempt. A skip commits its message, so a late `fail` that finds nothing committed is for an earlier life. A lease's user who commits in the
new life and only then fails a message of the old one still gets `WRONG_POSITION`. The checker of histories accepts `NOTHING_UNREAD` beside an unread message only if a delete may have come after the last message that the holder took.

**Tests.** `skips::a_late_fail_does_not_count_against_the_life_after_a_deleted_one`, with the mutant `late-fail-after-a-delete-gets-another-error`.

**Cost.** None.
