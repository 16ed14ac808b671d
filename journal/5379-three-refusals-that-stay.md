# 5379. Three refusals that stay: two 429s and a fork

Each fails with a clear error, and none repeats an effect. In each, two programs show the adapter the same, and one of them would be harmed.

## A lasting 429 inside a tool of `langgraph.run`

The adapter sees that a tool began, that a model refused, and that the tool raised. It can go on only by running the tool again. A tool that only asks the model would be right, and one that first sends a mail would send it up to 21 times, with no fault anywhere.
LangGraph alone fails there too. A tool that knows better can put its effect in `turn.step` and raise `Postpone`, which `test_a_tool_whose_effect_is_a_step_may_postpone_its_turn` shows. Repeating the request in place would be the model client's own retries again, which the application can raise.

## A lasting 429 after a tool in `ag_ui.run`

AG-UI has no way to resume a run that has ended with an error. The adapter could begin another with the results so far as messages ([4250](4250-a-replay-must-not-change-what-was-approved.md)).
An agent that reads its messages would go on. One that runs a fixed sequence would refund again, as the agent of `test_no_429_repeats_an_ag_ui_agent_s_tool` does. Both have sent the same events up to the 429, and an agent in another process does not wait for its events to be read.

## A fork without signs in the Claude store

Its first batch is a compaction whose parent is missing. So is the first batch of the rest of a session that has expired, which must be refused, or it would load as the whole ([1054](1054-rests-that-look-like-beginnings.md)).
The two differ only in that the fork's original holds the same compaction. The batch does not name that session, so the store would have to read every transcript of the project at each such refusal, and an original that has been deleted since would still be missed.
None of the 44 forks that were recorded from the SDK lacked a sign, so that was not built.
