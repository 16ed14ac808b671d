# A retried step gave two results

**How it showed.** An independent test of turns and adapters found it. A person approved 90 euros, and 900 were refunded (`a-retried-step-gives-two-results`).

**Cause.** Python freed a cancelled step's name although its result was on its way. The engine acknowledged a second result, and kept the first.

**Fix.** A repeat awaits the result that is on its way. The engine refuses to begin a step that has a result, or to store another, for every host.

**Test.** `test_a_step_that_is_cancelled_while_it_is_stored_keeps_that_result`.
