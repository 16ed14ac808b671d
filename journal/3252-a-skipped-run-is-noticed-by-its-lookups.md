# A skipped run is noticed by the handler's lookups

**Found by** an independent test of adapters, and left open in [2801](2801-runs-that-failed-or-were-left.md).

**How it showed.** A handler ran an agent, stored a step and postponed. Its next attempt saw that step and ran another agent, which was given the first one's answer.

**Cause.** A run without a name is known by its order. 2801 argued that a handler which skips a run makes the same calls as one which repeats it. That overlooks how it decides: it asks `turn.steps` or `turn.replies`.

**Fix.** Both note the names that the handler looks up. A run stores with its end those that the handler lacked before it. If a later attempt has found one of them by the time it comes to that run, the run raises unless it has a name.
The library uses plain copies, since its own lookups would refuse sound handlers.

Refusing every repeat of an ended run would need no notes, but would fail each handler that runs an agent and then waits or postpones.

**Cost.** A handler that looks for a later step first, and then repeats the run all the same, needs a name too. An independent test showed how plain such a handler can be,
so the OpenAI adapter now raises only if the agent's name, instructions or input differ. An AG-UI agent is any function, so there the changelog has the upgrade step.

**Still open** is a skip for a cause that the turn cannot see, such as a flag in a database, the number of the attempt or of the steps (`test_a_run_that_is_skipped_for_an_outside_cause_keeps_its_answer`). There the argument of 2801 holds.
So is a skip for a step that was stored before the run. A handler that only spares itself that step makes the same lookups.

**Tests.** `test_a_run_that_is_skipped_after_a_postponement_keeps_its_answer`, and the test after it.
