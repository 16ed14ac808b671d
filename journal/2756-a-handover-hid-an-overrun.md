# A handover hid an overrun

**Found by** seed 21530000, while [2752](2752-deaths-after-the-deadline.md) was being written.

**Cause.** A leader recalled a loan just as it handed its shard over, so the news was lost. The library took the refusal of its reattach for the loan's ordinary end, although it had committed nothing.

**Fix.** It now reports an overrun if the deadline may have passed and the loan has made no call but `extend`. After any other call it still cannot know, and reports the ordinary end.

**Test.** `an_idle_loan_that_is_found_gone_after_its_deadline_has_overrun`.
