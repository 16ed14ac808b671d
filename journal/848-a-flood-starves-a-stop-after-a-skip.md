# A flood starved a stop after a skip

**How it showed.** A tester of the fixes to turns found it. An operator skipped a queued turn while no server ran. The conversation then got 400 records a second, over a round trip of 10 ms.
A stop, in either client, neither returned nor failed until the flood ended 4 s later. Without the skip, or at 5 records a second, it is ok.

**Cause.** A stop first calls `end_skipped`. That reads until no record has come since its inspect, and appends an `end` which requires the last position.
Neither loop has the bound that [entry 840](840-a-flood-starved-a-stop.md) gave to the stop itself.

**Fix.** Both loops are gone. One read after the inspect is enough to judge it, and the `end` needs no condition, since nothing can give a skipped turn another status. A snapshot reads on in the same way,
where it used to show the turn as `queued` again. [Entry 931](931-writers-that-lose-races.md) has the design and its cost.

**Tests.** "A stop passes over a skipped turn although records keep coming", in both clients. `flood-starves-a-stop-after-a-skip` now passes.
