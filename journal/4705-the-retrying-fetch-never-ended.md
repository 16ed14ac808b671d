# The retrying fetch never ended behind a refused append

**Found by** an independent test. After an epoch's first append had got 413, the next was repeated without end.

**Cause and fix.** `EPOCH_BEGUN_LATE` always counted as transient. It now does only if this `fetch` had the epoch's first request under way when the try began. It costs nothing.

**Test.** "the retrying fetch repeats a request that is ahead of its epoch's first", in `tests/compat`.
