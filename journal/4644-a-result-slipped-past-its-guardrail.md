# A tool's typed result slipped past its guardrail, and its hidden fields reached the model

**Found by** an independent test. A guardrail that tested `isinstance` got a dict and allowed it. A field with `repr=False` reached the model.

**Cause.** The OpenAI adapter converted a result to JSON before the SDK saw it.

**Fix.** The SDK gets the live value. The step stores the SDK's own text of it, and the value with its types ([4641](4641-a-replay-of-an-openai-agent-calls-nothing.md)).

**Cost.** A result that is no string is stored twice, up to 768 KiB in all.

**Test.** `a_guardrail_of_a_typed_result` and `a_hidden_field_and_a_behavior_that_reads_it` in `test_parity_openai_agents.py`.
