# 916. A second `fail` blamed the message after a parked one

**How it showed.** A reader of the code suspected it, and a script confirmed it. A holder fails a message until it is parked, commits it, and sends another `fail`, as a caller over HTTP does that repeats a request.
The next message got an attempt, although the parking had kept it from being delivered. An operator's `skip` then dropped it untried, and the holder's own `resume` was refused.

**Cause.** [813](813-a-skip-dropped-an-untried-message.md) knows a parking whose message has been committed by its having no attempts. A `fail` did not look at that, and added one.

**Fix.** In that state a `fail` is refused with `WRONG_POSITION`, as it is for a message that has been skipped. Outside a parking, a `fail` after a commit still counts against the next message,
since that is how a holder reports it.

**Cost.** A holder that had taken the next message before the parking, and has really failed at it, must fail it again after the `resume`. What an entry does has changed, so this is part of version 5 of the formats.

**Test.** `skips::a_second_fail_does_not_count_against_the_message_after_a_parked_one_that_was_committed`, with the mutant `fail-counts-after-a-parked-message-is-committed`. The simulator's model has the rule.
