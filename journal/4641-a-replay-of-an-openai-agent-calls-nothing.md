# A replay of an OpenAI agent calls nothing

**Problem.** [The adapter](1940-adapters-of-turns.md) stored a tool's body as JSON, and ran everything around it again. So guardrails saw dicts, gave other verdicts after the effect, and the context lost what tools had put there. An inner agent's responses were neither stored nor billed.

**Invariant.** The first attempt gives the SDK the application's own objects. A replay gives it stored outcomes, and asks no tool or guardrail again.

| Question | Chosen | Not chosen, and not built |
|---|---|---|
| Where do a tool's guardrails run? | In steps of their own, where the SDK calls them. A value whose verdict was cut short is rebuilt with its types, or withheld. | Inside the tool's step: a 429 in a guardrail would repeat the effect. |
| What is a stored result? | The SDK's text for the model, and the typed value if it fits. The value is used only if it still gives that text. | Only the text: hooks and `tool_use_behavior` read the value. Pickle: it runs code. |
| How does the context come back? | Each step stores the paths that it has changed, and a replay sets them in place, in the order in which the steps ended. | A whole snapshot would detach objects that turns share, and could hold no connection. Failing every such turn would refuse the SDK's own example. |
| How is an inner run found? | `AgentRunner` is wrapped, and a context variable names the step around it. | Rebuilding `as_tool` would miss `Runner.run` in a tool or a guardrail, which the SDK's guide shows. |

An object of an ordinary class that holds a lock or a socket counts as a resource, and changes inside it are not stored. An object that outlives the attempt in the same process is left as it is. On another server nothing tells a shared list from a fresh one, so it is set to what the step left.

A run in a hook is only billed: hooks often leave tasks running, and those could not store a step after the turn's end. A streamed run there is not counted.

**Cost.** CPU for one answer without a cluster, in ms, in two alternating runs on three cores of a machine with a load of 55:

| Tokens | OpenAI before, after | Pydantic AI before, after | LangGraph before, after |
|---|---|---|---|
| 10 | 5.3 and 4.4, 4.5 and 5.8 | 15 and 14, 19 and 17 | 6.6 and 7.8, 7.5 and 5.6 |
| 5,000 | 221 and 218, 336 and 302 | 1,027 and 1,231, 1,282 and 1,153 | 536 and 681, 648 and 614 |

Watching the context adds 0.15 ms to a step for a small one, and 110 to 230 ms for one that holds 50,000 values in dicts or lists.
