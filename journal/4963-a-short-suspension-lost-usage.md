# 4963. A short suspension lost usage

**Found by** an independent test ([4612](4612-a-lost-loan-lost-its-usage.md)). The next attempt started before the last one's handler had cleaned up, so its `usage` record was ignored.

| Option | Result |
|---|---|
| Add a late record's difference | A short next attempt has ended the turn and reported it by then. Not built. |
| The next worker waits, unless the last attempt has counted as failed | Built first. A server that is cancelled or closed counts no failure and writes nothing, so its takeovers went from at once to 3.02 s. |
| **A worker that loses its loan says at once that more is coming, and only then the next one waits** | Chosen. Takeovers after a cancel, a close, a drain and a suspension took 15 to 40 ms, once each at a load of about 80. |

The notice requires the last position, so a worker that wakes late writes none, and a `start` that races with it is refused and looks again. It needs one round trip where the next worker needs about four.
A server that stalls for longer than that loses its last usage, as a frozen one does.

**Cost.** Two small records for each lost loan with a running handler. Whoever ends a skipped turn of a dead worker waits 3 s, where it waited 2.

**Test.** `test_a_short_suspension_loses_no_usage`. Its handler used to add usage only after the next attempt had started, which this fix rules out.
