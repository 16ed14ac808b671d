# A slow token function froze a Python client

**Found by** an independent test of the client libraries, as `a-slow-token-function-freezes-a-blocking-client`.

**How it showed.** While a plain function took 15 s to give a token, a send with a timeout of 2 s took 15 s.

**Cause.** The function, or the read of a token's file, ran on the client's event loop.

**Fix.** It runs in a thread. A late answer counts too, or a function that always takes longer would have stopped working. An async one runs in a task,
so that its `CancelledError` no longer ends all asking. In TypeScript, the wait for a token in a question to one node now heeds that question's signal and timeout.

**Cost.** A plain function can no longer use the event loop.

**Tests.** `test_providers.py`, and "a signal ends a question to a node while its token is awaited".
