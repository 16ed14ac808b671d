# A cancel brought an old status message back

**How it showed.** An independent test of adapters found it. An A2A task that another replica had cancelled had an earlier message twice, the second time as its last (`a-cancel-brings-an-old-status-message-back`).

**Cause.** The SDK cancels with a copy of the status that it has read, and the store appended that behind newer ones.

**Fix.** Readers keep the task's latest message if a cancel's is in its history already. The writer could not decide that, since its append requires no version.

**Test.** `test_a_stale_cancel_repeats_no_status_message`.
