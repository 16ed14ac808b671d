# Pydantic AI behind AG-UI

**Problem.** AG-UI's events do not say which output was accepted, what came with a result, or what a stopped run has used. A run was stored only at its end, so a kill gave its calls new ids.

| Option | Verdict |
|---|---|
| An adapter of its own | Not built. Programs that follow the guide would have kept every fault. |
| Advice to name steps by business keys | It mends one fault of five, and only for those who read it. The guide now gives it for other agents. |
| **Wrap `AGUIAdapter.run_stream_native`, and add a capability to a turn's run** | Chosen. LangGraph's AG-UI adapter is reached in the same way. |

The capability stores each response where the model returns it, so hooks see it in a replay as they did at first. It stores each tool's call with that tool's hooks inside, and the changes to `deps` as in [4641](4641-a-replay-of-an-openai-agent-calls-nothing.md). So a 429 after a tool can postpone the turn.

A result can't stand in for a tool that has emitted an event, enqueued a message or changed a capability's state. Such a tool runs again, as all did before, but with its old id.

**A wrong guess.** The parts that no event stands for were taken at the next event. No event comes while a tool runs, so a stop there lost the call's reasoning. An empty message now follows them.

**Cost.** It relies on parts of Pydantic AI that are not public, so it needs 2.86, and says so. A run in another thread has no steps and is not billed.
