# A wait after a run cut a step short

**Found by** an independent test of the libraries and adapters.

**How it showed.** After an AG-UI run, a handler waited and ran a step side by side. The step was cancelled in the middle, and ran again after the reply.

**Cause.** Since [2809](2809-a-later-wait-repeated-an-approved-tool.md), a wait stores the runs before it. It did so after it had waited for the running steps, and a step could begin meanwhile.

**Fix.** It waits for the steps again, with nothing between that and its note to the core.

**Test.** `test_a_wait_after_a_run_lets_a_step_beside_it_end`.
