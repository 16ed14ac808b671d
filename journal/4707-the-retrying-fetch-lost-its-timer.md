# The retrying fetch lost its timer

**Found by** an independent test. On Node.js 20, a try at a frozen node had not been repeated after 75 s.

**Cause and fix.** `AbortSignal.any` holds its signals weakly, so the collector took the timeout. It is now a plain timer, which ends with the answer's head.

**Test.** The case `a-retrying-producer-waits-for-a-frozen-node`.
