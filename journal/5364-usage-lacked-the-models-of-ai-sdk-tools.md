# 5364. Usage lacked the models that an AI SDK tool called

**Found by** the comparison of [4731](4731-an-effect-apart-from-its-outcome.md), which left it since a global hook would double the bills of tools that call `addUsage`.

**Cause.** Only the run's own model was wrapped. A tool makes its own.

**Fix.** One listener for the SDK's telemetry hears each response's end. It ties a call to the tool that is running when the call begins, since a stream's callbacks may run in another context.
A response is billed when it ends. If the tool then adds tokens itself, what was heard is taken back, so a program that follows the earlier manual is billed as it was.
The first version took the larger of the two. An independent test showed that a shared queue begins one user's job in another's context, so that one turn paid for three.

| Not chosen | Why |
|---|---|
| Node's tracing channel, which also hears calls with their own `integrations` | It has a stream before its usage, and no result at all if a call records no inputs. |
| Counting all of `streamText` | Its own responses may be stored ones, and a transform runs in no known context. |

**Left.** Such a queue still bills a tool that adds nothing itself for the jobs that begin in its context while it runs. Nothing tells those from its own second request. That is a known issue.
A call with its telemetry off, or with its own `integrations`, tells no global listener. Nor is one counted in a transform or a callback.

**Tests.** "usage counts the models that a tool calls, once, and for their own turn" and "usage counts the models that hooks and policies call".

**Afterwards.** Noting a call's end awaited its result a second time, so a policy's lazy query ran twice, as an independent test showed. The SDK now gets the promise of the first.
