# A long run failed instead of asking

**How it showed.** An independent test of turns and adapters found it. An AG-UI run of 1.2 MB failed at its interrupt (`a-long-run-fails-instead-of-asking`).

**Cause.** All of its parts were one step.

**Fix.** Parts above 256 KiB go ahead in several steps, which the run's own step names. Their names have the attempt, so no dead attempt's pieces are mixed in.

**Test.** `test_a_large_run_is_stored_at_its_interrupt_and_not_repeated`.
