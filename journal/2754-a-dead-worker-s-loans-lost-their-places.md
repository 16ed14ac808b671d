# A dead worker's loans lost their places

**Found by** the author of [1140](1140-untaken-loans-were-recalled.md).

**Cause.** A dead worker cannot say which loans its application never took, so all went to the back.

**Fix.** The leader does not need to know. Every such loan that had committed nothing is queued by the age of its oldest unread message. That starves no other channel, since a second death backs it off.
A loan with a commit goes to the back, or workers that each die after one message would serve only the longest backlog.

**Test.** `a_loan_that_a_dead_worker_never_took_keeps_its_place`.
