# A crashing handler parked innocent turns

**How it showed.** An independent test of turns and adapters found it. Under `runnel turns serve`, up to 4 of 40 were parked (`a-crashing-handler-parks-innocent-turns`).

**Cause.** A handler's death is a plain `fail`, for which the broker isolates nothing.

**Fix.** A last attempt that ran beside another counts no failure. It is made again with no other suspect on its server, and no sooner than 1 s after a failure. Such attempts wait for each other.

**Test.** `test_a_handler_s_death_parks_only_a_turn_that_had_it_to_itself`.
