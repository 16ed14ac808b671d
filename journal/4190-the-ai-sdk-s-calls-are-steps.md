# The AI SDK runs its own loop, and a stored outcome overrules it

## The problem

TypeScript had no adapter for turns. The one recipe for the AI SDK, `resumable-stream`, loses an answer with its server, and has no place for an approval.

## Options

These were weighed by reading version 7.1.30 of `ai`. Only the last was built.

| Option | Why not |
|---|---|
| One step for a whole `streamText` | A death repeats its tools. |
| Our own loop, with one `streamText` for each response and the tools run by us | A replay would not touch the SDK at all. But `stopWhen`, `prepareStep`, `toolApproval`, timeouts and telemetry would each have to be written again, or be lost. |
| The SDK's loop, with stand-ins for dropped tools, as in `openai_agents.py` | It needs a case for each thing that a deploy can change: the tool, its schema and its policy. |
| **The SDK's loop, whose verdict on a call counts only the first time** | Chosen |

A middleware stores each response, and holds its `finish` back until then, since the SDK runs tools at that chunk. Each call has one stored outcome, whether a tool,
a person, a policy or the SDK's validation has made it. Readers' parts and the model's prompt are made from that. In a replay after a deploy the SDK may find the call invalid or denied, and nobody hears of it.
The outcome holds what `toModelOutput` has made, so a later turn needs no tool to read its history.

## What was wrong at first

- I took it that no call ends before its response does. The SDK ends an invalid call at once, and so does a provider its own. Seventeen scripted tests passed, and the seeded test failed
  at its first seed, with a deploy that drops a tool which the model still calls. Such endings now wait until the response is stored.
- The retry without earlier images was first meant for the middleware, as in Python. The SDK downloads URLs before it calls that, so an expired link would have failed every later turn. The retry is around the loop.
- It first knew a refusal by a list of the SDK's errors. A malformed data URL in a stopped turn raised another, and failed the next turn. Now any failure before the response counts, unless the provider has answered with another status or was out of reach.

## A lasting 429

The Python adapters failed the turn. All three now postpone it, for `Retry-After` or else for 2 s, doubling up to a minute. AG-UI passes on only an error's text, so there the adapter
matches the two prefixes that Pydantic AI and the providers' clients write, and has no `Retry-After`. The few lines that choose the delay are in both languages, since the core never sees a model's error.

## What it costs

One process ran the page, the handler and the stand-in for the model, against three local nodes, on a machine at a load of 235 to 270 with 4 s of steal in 50 s. So the times are rough.
Each is the median, and the worst, from `sendMessage` to its end, in milliseconds.

| Answer | Runs | `streamText` alone | Through a turn |
|---|---|---|---|
| 50 tokens | 30 | 13, 54 | 66, 147 |
| A tool, then 50 tokens | 30 | 24, 92 | 137, 209 |
| 10,000 tokens | 5 | 1,368, 1,782 | 1,805, 1,984 |

The first, second and third hundred turns of one conversation had medians of 75, 71 and 75 ms.
