# A graph's `thread_id` was its turn's id

**Found by** an independent test. Notes that a node kept under it were lost at each turn, and reached another user whose message had the same id.

**Cause.** A turn's id is unique only in its conversation.

**Fix.** It is the topic and the conversation.

**Test.** `test_a_thread_is_a_conversation` in `test_langgraph_run_state.py`.
