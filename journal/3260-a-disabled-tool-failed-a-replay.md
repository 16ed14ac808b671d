# A tool that had been turned off failed a later attempt

**Found by** an independent test of the libraries and adapters.

**How it showed.** A tool was enabled only until its first use. After a later approval the turn failed with "tool not found".

**Cause.** Stored responses were run against today's tools.

**Fix.** While a stored response is run again, a tool or a handoff that it has used counts as enabled. A call that has yet to run does not, and no live model is offered such a tool.

**Still open.** A tool that has left the agent or its MCP server fails the turn (`test_a_deploy_that_drops_a_used_tool_fails_no_turn`). A stand-in would lack its guardrails, and so give the model a stored result that those had withheld.

**Test.** `test_what_has_been_turned_off_since_its_use_fails_no_turn`.
