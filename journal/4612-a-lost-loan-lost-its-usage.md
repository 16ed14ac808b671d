# 4612. A drain, a suspension and a skip lost usage

**Found by** an independent test. The feed lacked the last tokens, and all that handlers added as they cleaned up.

**Cause.** Only an `end` stored that, and an attempt that loses its loan writes none.

**Fix.** It winds its handler up, and stores a `usage` record. A server waits up to 3 s for that after its drain, and whoever ends a skipped running turn up to 2 s. The record is still ignored if a suspension is so short that the next attempt starts before the handler has cleaned up.

**Test.** `test_an_attempt_that_loses_its_turn_stores_its_usage`.
