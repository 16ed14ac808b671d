# Runs that failed or were left lost or gave away their approvals

**How it showed.** Independent tests of [2463](2463-a-skipped-run-gave-its-approval-away.md) found three faults. An AG-UI retry lost its approval, a run that was left early gave its approval to the next, and a run with a stored step could not be retried.

**Cause.** A run without a name is known by its order, and a failure changes the order in only one attempt. A step's name could be used once in an attempt, even by a retry.

**Fix.**

- A retry must have the failed run's name. It takes the failed run's place, and may use that one's steps and waits again. It yields their parts again, so a model's history leaves out a repeated call, unless its result differs.
- Any other run that follows an unfinished or a named one raises unless it has a name. So do all later ones, whose numbers would shift too.
- A wait of the handler's own stores the end of every run before it. Python closes a generator that was left only later, so the run cannot do that itself.

The first version also took the same agent object for a retry, and dropped every repeated call. An independent test showed that a loop's next order then got a failed one's approval, and that a history lost a newer result (`test_a_loop_s_next_run_gets_no_failed_run_s_approval` and the test after it).

Requiring a name of every run after the first would have been shorter. It would have failed plain sequences of agents, which work, and would not have noticed a run that is first only because another was skipped.

**Still open** is a handler that skips a run with no wait after it, as after a `Postpone` or a crash (`test_a_run_that_is_skipped_after_a_postponement_keeps_its_answer`). Its calls are those of one that repeats the run. Only requiring a name of every run, even a turn's only one, would refuse it, and that would break every handler in the guide.

**Test.** `test_a_retried_run_keeps_its_approval` and the three tests after it, and `test_a_retry_goes_on_from_the_stored_steps`.
