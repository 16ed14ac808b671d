# After a parked message was skipped, a lease could not fail the next

**How it showed.** A lease failed a message until it was parked, and an operator skipped it. Each `fail` of the next message was then refused unless it named a round, so that message was never parked.

**Cause.** [Journal 570](570-a-late-fail-without-a-round.md) took every skip for one that may have overtaken a handler.

**Fix.** A skip or a deletion of a parked message leaves no doubt, since nothing has been delivered after the `fail` that parked it.

A back-off does not prove that: it can end, and the message be delivered, while the skip is on its way through the log. Nor does a suspension, which a `fail` may cross. After those the refusal stays.

**Test.** `skips::a_fail_without_a_round_counts_after_a_parked_message_has_been_skipped_or_deleted`, with the mutant `fail-refused-after-a-parked-message-is-skipped`.

**Cost.** A caller that repeats the parking `fail` without a round, after the skip, has it counted against the next message. A repeated `fail` counts twice in any case.
