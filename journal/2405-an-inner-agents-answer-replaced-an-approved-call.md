# An inner agent's answer replaced an approved call

**How it showed.** An independent test of turns and adapters found it. An approved refund never ran, and the user got the text of an agent that was a tool (`an-inner-agent-s-answer-replaces-an-approved-call`).

**Cause.** The adapter asked whether it was inside a tool when it wrapped a model. An inner run inherits the wrapped model of `run_config`, so its responses became the outer agent's steps.

**Fix.** It asks at each call, so a step is replayed only to the run that made it. Steps that a6452b6b stored in that way cannot be told apart, so the changelog says to stop those turns.

**Test.** `test_an_agent_that_is_a_tool_is_one_step[True]`.
