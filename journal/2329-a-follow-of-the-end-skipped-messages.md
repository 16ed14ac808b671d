# A follow of the end skipped messages

**Found by** reading the libraries' documents, and shown by `a-follow-of-the-end-skips-a-message`.

**Cause.** A follow that waited at "the end" was sent to a new leader as it was. That leader found a later end, so what had been sent meanwhile was skipped.

**Fix.** The clients' core asks for the end without waiting, and then waits at that position. A long-poll with `offset=now` goes through the same core.

**Test.** `follows::a_follow_of_the_end_waits_at_the_same_position_after_a_failover`.

**Cost.** One more round trip before such a follow waits.
