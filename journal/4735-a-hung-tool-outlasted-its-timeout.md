# 4735. A hung tool outlasted the SDK's timeout

**Found by** an independent test. With `timeout: 1000` and a tool that ignored its signal, the turn still ran after 45 s.

**Cause.** There were two. After an error the adapter waited for running tools without a limit. With that mended, a test with a mocked timeout passed and the case still failed. The SDK joins its `AbortSignal.timeout` to the turn's signal with `AbortSignal.any`, and Node.js 20 collects a timeout that nothing else refers to. The SDK alone had no other signal to join.

**Fix.** An error waits 5 minutes for other tools, and a timeout does not wait. The adapter keeps its own timers for the total and for each tool.

**Cost.** None.

**Tests.** "the SDK's timeouts end a hung tool, also after a collection of garbage", and the case `a-hung-tool-outlasts-the-sdk-s-timeout`.
