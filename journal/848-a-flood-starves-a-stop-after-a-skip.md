# A flood starves a stop after a skip

**How it showed.** An operator skipped a queued turn while no server ran. The conversation then got 400 records a second, over a round trip of 10 ms.
A stop, in either client, neither returned nor failed until the flood ended 4 s later. Without the skip, or at 5 records a second, it is ok.

**Cause.** A stop first calls `end_skipped`. That reads until no record has come since its inspect, and appends an `end` which requires the last position.
Neither loop has the bound that [entry 840](840-a-flood-starved-a-stop.md) gave to the stop itself.

**Fix.** None yet.

**Test.** `flood-starves-a-stop-after-a-skip`, which is expected to fail.
