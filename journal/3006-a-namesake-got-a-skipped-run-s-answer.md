# An agent's namesake got a skipped run's answer

**Found by** an independent test of the fix in [3252](3252-a-skipped-run-is-noticed-by-its-lookups.md), whose exception for an unchanged agent caused it.

**How it showed.** A handler ran a planner, waited, and then ran an executor of the same name, with other instructions from a function. The turn completed with the planner's answer.

**Cause.** The digest that says "this is the same request" took every function for the same instructions, and left out the tools, the prompt and the context.

**Fix.** It has the tools' names and the output type too. An agent with anything that only running it would show has no digest, so its run raises. To drop the exception would be simpler, but would fail the plainest handlers that look at a reply first.

**Test.** `test_a_namesake_does_not_get_a_skipped_run_s_answer`.
