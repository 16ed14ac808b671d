# One refusal restarted a turn

**How it showed.** An independent test of turns and adapters found it. Under a quota of 20 messages a second, a tool began up to 11 times (`a-rate-quota-restarts-turns`).

**Cause.** Five writers each had a list of the refusals that pass. That of `Io::append` had only `OVERLOADED`, so a refused chunk ended its attempt.

**Fix.** `Error::is_transient` is one exhaustive match, and a test pins its copies in Python, TypeScript and the manual. A transient refusal delays a write in place. Once a handler has begun, its records wait for as long as the loan lasts, and any other write until its deadline.
A topic's limits are not transient, since they are there to turn writers away. The cost is that a waiting turn keeps its place in `concurrency`, and that a `send` to full disks fails only at its timeout.

**Test.** `test_a_quota_delays_a_turn_s_records_and_repeats_nothing`, and `every_copy_has_the_same_transient_codes`.

**Still open** is `an-expired-token-restarts-a-turn`. The client ends its pools and loans after 1.5 s without a good token, so there is no loan left to wait under.
