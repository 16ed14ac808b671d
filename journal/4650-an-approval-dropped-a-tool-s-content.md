# An approval dropped a Pydantic AI tool's content, and histories lacked reasoning

**Found by** an independent test. `ToolReturn.content` was gone after an approval. Reading showed the same of signed reasoning in all three adapters.

**Cause.** Messages were rebuilt from parts, which lack both.

**Fix.** A message that has more than its parts is kept in a private part, `agent_message`. It replaces only what is still the same, since a handler may have changed the text.

**Cost.** One step for each such message, but none for OpenAI, whose part names the response's step.

**Test.** `a_result_with_content` in `test_parity_pydantic_ai.py`, and the programs with reasoning in all three suites.
