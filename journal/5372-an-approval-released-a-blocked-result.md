# 5372. An approval let a result that a guardrail blocked into later prompts

**Found by** an independent test. An OpenAI agent's answer was a tool's result, which its output guardrail blocked. If a call beside it needed approval, the next turn's model got it all the same.

**Cause.** Such results are held until the run goes on or the guardrail passes, but a wait released all that was held.

**Fix.** A wait keeps those that can become the output ([5392](5392-a-wait-held-every-result.md)). After a stop during that wait, the next model is told that the call may have had its effect.

**Test.** `a_blocked_result_beside_an_approval` in `test_parity_openai_agents.py`.
