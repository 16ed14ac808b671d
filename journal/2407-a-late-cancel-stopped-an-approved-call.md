# A late cancel stopped an approved call

**How it showed.** An independent test of turns and adapters found it. An AG-UI page cancelled an interrupt that another had approved, which cut the tool in half (`a-late-cancel-stops-an-approved-call`).

**Cause.** The route dropped the wait's name, and sent a plain stop.

**Fix.** A cancel stops a turn only while it waits under that name, by an append that requires the last position. The record is a plain stop, so earlier readers agree. Any other gets 409, except a repeat.

**Test.** `test_a_cancel_applies_only_to_the_question_that_it_answers`.
