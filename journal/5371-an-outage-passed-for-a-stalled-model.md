# 5371. An outage passed for a stalled model

**Found by** an independent test. With the AI SDK's `timeout: { chunkMs: 2000 }`, a pause of two nodes failed a turn whose model had answered in full.

**Cause.** A response's last chunk waits until the response is stored, and the SDK's timer ran meanwhile.

**Fix.** The adapter keeps that timer itself, on the model's own stream. The SDK starts that of `firstChunkMs` only once the model has been asked, so it needs no change.

**Left.** The total and `stepMs` are deadlines for all that happens, so they count an outage too.

**Test.** "`chunkMs` ends a model's pause, and not a wait for the broker".
