# 5369. A Pydantic AI tool could run before the answer had its call

**Found by** a run of `a_model_that_needs_its_reasoning` on a busy machine. After a stop inside a tool, the next prompt had the call without its reasoning.

**Cause.** The tool began beside the storing of the response's parts, so a stop could come between. A call that had been held back for its judges could be missing altogether.

**Fix.** A tool's step waits until the answer has the run's events so far.

**Test.** `test_a_tool_runs_only_once_the_answer_has_its_call`.
