# A removed node that had never served joined again

**How it showed.** A tester of the core kept a new node from two of its witnesses, and removed it. Two seconds later it was a member again, under a new id. `removed-node-joins-again` shows that.

**Cause.** A process that hears of its removal before it has served joins again, since a stale member may have given it the id of an earlier node at its address. That also covered a node that had really been admitted.

**Fix.** A process that has first seen a description without its address knows that the id is its own, and stops with status 5.

**Test.** The case, which `scripts/test` runs. `a_newcomer_that_a_stale_node_takes_for_a_removed_one_joins_as_new` still covers the other side.

**Open until [2046](2046-a-removed-emptied-node-joined-again.md).** A tester of the limits gave a member an empty folder, kept it from two of its witnesses, and removed it. It joined again as node 5, in 2 of 2 runs at f29e674c. Nothing was lost.
Its first description already has its address, so `was_admitted` is false, and it takes its own removal for a predecessor's. `removed-emptied-node-joins-again` is expected to fail.

The process could also count itself as admitted once it has seen its id begin to drain. A newcomer that follows a stale member as that catches up sees the same, and would stop for good instead of joining. So that was not built.
