# 4618. A large result repeated an HTTP handler's step for ever

**Found by** an independent test. The step ran five times in a minute.

**Cause.** The handler ended its response after the 413, as the guide says, and that counted as a death.

**Fix.** After a step's lasting refusal, such an end fails the turn.

**Test.** `test_a_handler_that_gives_up_at_a_result_that_is_too_large_fails_its_turn`.
