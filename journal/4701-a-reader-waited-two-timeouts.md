# A reader waited two timeouts, and a step still does

**Found by** a review, and recorded as a cost in [3975](3975-a-tail-whose-reader-is-away.md) and [4176](4176-breaking-batches-lines-and-replays.md).

**Cause and fix.** A tail's call that ran out of time was made again with a whole timeout, in case the application had been busy. The machine can tell: its timers ring late if it was kept from running, and a reader that was waiting asks at once.
Such a reader's timeout now counts from when the cluster had to speak, or from the end of the client's last pause.

**Tests.** `a_reader_that_waits_hears_of_an_outage_after_one_timeout`, and `a_replay_has_more_time_for_a_page_ahead_only_if_its_reader_was_away`.

**A step that a quota keeps out is not fixed.** I designed two ways, and built neither. If the step is refused at its deadline, its tool has run and its result is gone, so a framework tells the model that it failed, or it runs again.
If the record is kept waiting and the attempt begins anew, a turn whose text overdraws a rate before each step never gets past that step. Both are worse than the wait.
