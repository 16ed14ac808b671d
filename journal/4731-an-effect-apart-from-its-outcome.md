# 4731. With a transform, a call's effect is stored apart from its outcome

## The problem

In [4190](4190-the-ai-sdk-s-calls-are-steps.md) each call has one outcome, which is stored inside `execute`. The SDK's transforms come after that, so their masks were ignored.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Refuse a transform beside tools | `smoothStream` with tools is common, and works. |
| Store the tool's result, and transform it anew in each attempt | History needs the masked result without the application, and a replay could change an earlier outcome. |
| Store a second step only if the transform has changed the result | "Unchanged" would not be recorded, so a later attempt could decide otherwise. |
| Two steps for every call | It doubles the stored bytes of applications that have no transform. |
| **Two steps if there is a transform** | Chosen |

`effect-N` stands in for the tool, and `tool-N` stays the outcome, so turns that wait through an upgrade go on, in both directions. The SDK gets the live value. A replay gives V8's copy if that is equal
and JSON's is not, as with dates. An instance of a class comes back as JSON, since V8 would show what its `toJSON` hides.
[4741](4741-the-ai-sdk-s-fixes-had-faults-of-their-own.md) says what that first got wrong.

## What the comparison showed

`ai-sdk-parity.test.ts` runs 18 programs with the SDK alone and through turns, with approvals, and with a kill and a stop at each step. All 18 differed in some run before these fixes.

- I expected the SDK to mask an approved call's result for the model. It does not: it builds that prompt before the transforms, and only its page and `useChat`'s later requests have the mask.
  Waiting for the mask would hang under a transform that drops the event. So the adapter does as the SDK does, and `told-N` keeps that the same in every attempt.
- The SDK's usage leaves out a model that a tool calls, and so does the turn's. A global hook for telemetry could count it, but would double the bills of applications that call `addUsage`.

## What it costs

From `sendMessage` to its end, in one process on three cores at a load of 94, with old and new in turn. Each is the median and the worst, in milliseconds. No difference stands out from that noise.

| Answer | Runs | `38686322` | Now |
|---|---|---|---|
| 50 tokens | 20 | 96, 189 | 97, 167 |
| A tool, then 50 tokens | 20 | 117, 171 | 118, 155 |
| The same with a transform | 20 | 116, 186 | 119, 150 |
| 10,000 tokens | 3 | 6,416, 7,305 | 5,528, 7,496 |
