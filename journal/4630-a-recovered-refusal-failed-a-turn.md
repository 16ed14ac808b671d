# 4630. A refusal that a handler had got past failed its turn

**Found by** an independent test. An HTTP handler stored a shorter result after a 413, and later died. Its turn failed with `too_large`.

**Cause.** The refusal of [4618](4618-a-large-result-repeated-its-step.md) was never forgotten.

**Fix.** Any stored result clears it. If that is another step's, the turn is tried once more, and fails in the first attempt that stores none after the refusal.

**Test.** `test_a_death_is_retried_though_the_handler_has_got_past_a_refused_result`.
