# 1374. An A2A round's loads wait through an outage

**The problem.** The SDK loads a task once more after it has accepted a message, and stores `FAILED` if that load raises ([entry 1179](1179-an-outage-at-the-start-of-a-round.md)).
All loads cannot wait, or `GetTask` would hang.

| Option, not measured | Verdict |
|---|---|
| Remember the error, and drop the `FAILED` that follows | The follow-up is lost. The SDK also loads after a conflict in the middle of a round, and that task would stay `WORKING` for ever. |
| Tell the loads apart by the asyncio task's name | That is no part of the SDK's interface. |
| A context variable | One that is set in an async generator leaks into its caller. |
| **The request handler notes its asyncio task in the call's context** | Chosen. A load with that context from any other task belongs to the round, and waits as its saves do. |

The loads before the message is accepted still fail after the client's `timeout`, and change nothing.
