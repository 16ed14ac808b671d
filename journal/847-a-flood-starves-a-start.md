# A flood starved a worker's start

**How it showed.** A tester of the fixes to turns found it. A conversation got 400 records a second, over a round trip of 10 ms. Its turn was not answered until the flood ended 4 s later, although a server had room.
Both clients do this, though a worker sometimes wins the race. At 5 records a second the turn is answered. One user who called `send` in a loop did not starve the first turns.

**Cause.** A worker's `start` requires the last position that it has read, because a stop or an earlier worker's `end` may have come. It tries again without bound, and records that change nothing refuse it too.

**Fix.** After three refusals a worker fences the earlier ones, appends its `start` without that condition, and reads on to see whether a stop came first. [Entry 931](931-writers-that-lose-races.md) has the design and its cost.

**Tests.** "A turn starts although records keep coming", in both clients. `flood-starves-a-start` now passes.
