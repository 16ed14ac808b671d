# 4736. A 429 postponed the AI SDK's turn for ever

**Found by** an independent test. A request beyond a minute's allowance was postponed again and again, unlogged, and the next message waited.

**Cause.** Only the status was read, and nothing counted.

**Fix.** As in Python, `insufficient_quota` and "Request too large" fail the turn with `rate_limited`, and so does a 429 after 20 postponements without a step between them. Each is logged.

**Cost.** One small step for each postponement.

**Tests.** "a 429 that waiting cannot cure fails its turn", and the case `a-request-that-never-fits-a-rate-limit-is-postponed-for-ever`.
