# A plan from before an erasure restored the erased channel

**How it showed.** An independent test of restores found it, with the case `an-earlier-plan-restores-an-erased-channel`. The erasure had ended with 0.

**Cause.** A plan fixes the later backups that it goes by.

**Fix.** It is refused after a later erasure, since all of its nodes must get the same state.

**Cost.** A node that is restored that late starts on an empty folder instead.

**Test.** `restores::a_plan_works_only_in_its_own_archive_and_only_until_an_erasure`.
