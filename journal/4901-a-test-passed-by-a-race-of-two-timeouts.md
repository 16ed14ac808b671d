# 4901. A test passed by a race of two timeouts

**Found by** a run of the TypeScript tests on starved cores. "unanswered calls and bytes are bounded" failed after 60 s.

**Cause.** A send now waits for its client's earlier queries of the same channel. The test never answered its `inspect`, and expected a later send. That send left when the query's 60 s had passed, just before or just after the test's own 60 s.

**Fix.** The query is of another channel. It still counts against the bound.

**The rest of the kind.** Such a test takes as long as a timeout, so the slowest tests of each suite were looked at.
