# An outage failed a cancelled task

**How it showed.** An independent test of turns and adapters found it. After 13 s without a majority it was stored as `FAILED` (`an-outage-fails-a-cancelled-task`).

**Cause.** Only the save of `CANCELED` did not wait through an outage.

**Fix.** It does if a round makes it, and looks for its own record after an unknown outcome.

**Test.** `test_an_agent_s_cancellation_waits_through_an_outage`.
