# A waiting step hid a stop

**How it showed.** An independent test of these fixes found it. A tool acted 12 s after a confirmed stop (`a-waiting-step-hides-a-stop`).

**Cause.** [2400](2400-one-refusal-restarted-a-turn.md) let a step's record wait without limit, in the loop that looks for stops.

**Fix.** The worker reads new records while a step waits, and cancels the handler as soon as it sees a stop.

**Test.** `test_a_stop_reaches_a_handler_whose_step_waits_for_a_quota`.
