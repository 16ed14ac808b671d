# A Pydantic AI run in a tool's thread was not billed

**Found by** an independent test. A tool that was no coroutine ran an agent, and the turn's usage lacked that.

**Cause.** Only a run in the turn's event loop was given the adapter's capability.

**Fix.** A run in another thread gets it too, and is only billed.

**Cost.** None.

**Test.** `test_a_pydantic_run_in_a_tool_s_thread_is_billed`.
