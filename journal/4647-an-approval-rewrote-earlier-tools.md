# An approval rewrote what earlier tools had done

**Found by** an independent test. A credit that was given was reported as refused, and an approved refund went to the card on file instead of the one that a tool had noted.

**Cause.** A replay asked guardrails again, and skipped the tool that had changed the context.

**Fix.** Verdicts are steps, and a step stores its changes to the context ([4641](4641-a-replay-of-an-openai-agent-calls-nothing.md)).

**Cost.** One step for each verdict. Each step walks the context twice.

**Test.** `guardrails_that_see_the_effects` and `a_context_that_a_tool_changes` in `test_parity_openai_agents.py`, and `test_changes.py`.
