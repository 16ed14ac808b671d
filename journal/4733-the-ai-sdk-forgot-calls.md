# 4733. The AI SDK's adapter forgot calls that had run

**Found by** an independent test. An approved refund beside a failing call was in no later prompt. Nor was a call that a stop had cut short. Reading the code also showed that two runs of one turn gave two calls one key, if the model reused its ids.

**Cause.** Each round had its own list of open calls, and approved calls run in the next round. The history dropped every call without a result. Each run kept its own ids.

**Fix.** A run has one list, and a turn one set of ids. A call's part names its step, so a page and a later prompt can tell a call that was begun from one that was not. A begun step without a part gets a note. So does a call whose result a transform has withheld. A call that is still queued when another fails the turn is not begun. A policy that is a function may deny a call in the attempt after a kill, since the call has had its effect. So its first permission is a step, and such a call is told as cut short.

**Cost.** A call that throws `Fail` is now in later prompts, as one that may have had its effect. A call under such a policy has one more small step.

**Tests.** Each stop of `ai-sdk-parity.test.ts`, "a later turn knows of an approved call beside a failing one", and the case `an-approved-call-beside-a-failing-one-is-forgotten`.
