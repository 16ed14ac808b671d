# After a takeover, a subgraph with a memory repeated the last turn's answer

**Found by** an independent test. "Where is order 2" completed with "About order 1".

**Cause.** A resumed graph resumes every subgraph that has a checkpoint, and the only one was the memory that the turn began with.

**Fix.** Such a subgraph's input is stored at once, and that memory's versions count as none. The first try gave it no versions at all. The case passed, but LangGraph keeps no value without a version, and a test with a second call showed the memory gone.

**Cost.** One step for each call of such a subgraph.

**Test.** `test_a_subgraph_with_a_memory_answers_each_call_through_a_takeover` in `test_langgraph_run_state.py`.
