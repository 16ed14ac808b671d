# A call got a new id, and so a new key, after a kill

**Found by** an independent test. A Pydantic AI tool's step, named as in the guide, ran twice. So did the tool of an OpenAI agent that was itself a tool.

**Cause.** The response that made the call was not stored, so the model was asked again.

**Fix.** Every response is stored before its tools run, in inner runs too ([4641](4641-a-replay-of-an-openai-agent-calls-nothing.md)) ([4642](4642-pydantic-ai-behind-ag-ui.md)). The guide says that other AG-UI agents must name their steps by what they do.

**Cost.** One step for each such response and call.

**Test.** Every kill in `test_parity_pydantic_ai.py`, and `an_agent_as_a_tool` in `test_parity_openai_agents.py`.
