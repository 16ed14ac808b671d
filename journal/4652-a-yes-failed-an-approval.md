# The reply `true` failed approvals of Pydantic AI and of LangChain's mode `per_call`

**Found by** an independent test. The guide's Approve button failed both turns, and a reply can't be taken back.

**Cause.** Each wants an object of its own.

**Fix.** Both questions are recognised, and any other reply than their own object or `true` rejects. A graph asks again after a reply that does not fit its `response_schema`.

**Test.** Every approval in `test_parity_pydantic_ai.py`, `a_rejection_of_one_call` in `test_parity_langgraph.py`, `test_a_reply_that_does_not_fit_its_schema_is_asked_for_again`.
