# A second agent got the first one's response

**How it showed.** An independent test of turns and adapters found it. An approved refund never ran, and the user got another agent's internal text (`a-second-agent-gets-the-first-s-response`).

**Cause.** Each `openai_agents.run` named its steps from `model-1`.

**Fix.** Both adapters now take their names from `_runs.py`, as [2463](2463-a-skipped-run-gave-its-approval-away.md) describes. Tools and approvals have the run's prefix too, since some models repeat calls' ids.

**Test.** `test_a_second_agent_asks_its_own_model`.
