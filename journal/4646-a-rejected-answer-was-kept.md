# An answer that a guardrail or a validator had rejected was kept

**Found by** an independent test. Later readers and the next turn's model got a card's number that an OpenAI guardrail had blocked. A Pydantic AI answer had the rejected text before the good one.

**Cause.** Both frameworks stream before they judge, and an answer can only grow.

**Fix.** Text that may be rejected is held back ([4643](4643-answers-wait-for-their-judges.md)).

**Cost.** Such an agent's answer does not stream.

**Test.** `a_blocked_answer` in `test_parity_openai_agents.py`, and `a_rejected_answer` and `a_redacted_answer` in `test_parity_pydantic_ai.py`.
