# A late `fail` counted against the message after a skipped one

**How it showed.** It was suspected from reading, and a script confirmed it. A handler is busy with a message, an operator skips that, and the handler then
calls `fail`. The next message got an attempt, a back-off and the other's reason, and with `max_attempts` of 1 it was parked untried. After a deletion the
same happened to the next life's first message.

**Cause.** A `fail` named only its hold, and a hold outlasts a skip. A loan does not, so pools were safe.

**Fix.** A `fail` carries the round that the application is in, which is not yet the library's while the news of a hand-back waits to be taken. The cursor
notes the round that the last skip or deletion began, and a `fail` from before that is refused with `WRONG_POSITION`, or [after a deletion](521-two-answers-to-a-fail-after-a-delete.md) with `NOTHING_UNREAD`. The libraries fill in the round for a hold, and
HTTP takes it from the offset. No library tracks a lease, so there the caller passes it, as for a `follow`. Without a round, a `fail` is [refused while it is ambiguous](570-a-late-fail-without-a-round.md).

Refusing every old round would be simpler, but a `fail` that crosses a suspension is still about the right message. A position would need the libraries to track commits.

**Tests.** The simulator's `skips::a_late_fail_*`, with the mutant `late-fail-counts-after-a-skip`, and `http_holds::a_failure_with_an_offset_from_before_a_skip_is_refused`.

**Cost.** A new field in the call and in its command, and two more bytes in the record of a hold that has seen a skip or a deletion.

## A hold that went from message 712 to 715

One run with pools, skips and hand-backs saw this, and its record was not kept. It need not be a bug. The leader always delivers the message after the higher of
the last one delivered and the committed position (`next_step`), and the libraries drop only what an answered commit covers. So a hold passes over only committed
messages. Two calls commit: a skip, which the holder hears of as a hand-back, and the holder's own commit, which after a hand-back may name a message from an
earlier round. `skips::a_hold_passes_over_only_what_was_skipped_or_what_it_has_committed_from_an_earlier_round` plays both.
