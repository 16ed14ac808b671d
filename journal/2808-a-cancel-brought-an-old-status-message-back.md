# A cancel brought an old status message back

**How it showed.** An independent test of adapters found it. An A2A task that another replica had cancelled had an earlier message twice, the second time as its last (`a-cancel-brings-an-old-status-message-back`).

**Cause.** The SDK cancels with a copy of the status that it has read, and the store appended that behind newer ones.

**Fix.** A cancel of a stale task leaves the copied message out.

**Test.** `test_a_stale_cancel_repeats_no_status_message`.
