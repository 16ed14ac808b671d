# A damaged node exits instead of rebuilding, after a move is aimed back

**How it showed.** A tester of the limits grew three nodes to four, with slow links to the fourth. While a shard moved from nodes 1, 2 and 3 to 4, 2 and 3, node 3 was away for longer than `heal_after`, so the move was aimed at 4, 2 and 1.
Node 2's identity was then damaged. It exited with status 1 and said that fewer than three nodes held its shards, although nodes 1 and 3 had everything. That happened in 3 of 3 runs at f29e674c.
Nothing was lost, and a start after the move had ended rebuilt it.

**Cause.** `review::aim` puts a node that comes back from `leaving` into `joining`, although it never gave up its replica. `can_rebuild` counts no joining node.

**Why it was open until [2049](2049-a-damaged-node-exited-in-a-move.md).** No fix was built. `aim` could keep such a node out of `joining`, but `leaving` may also hold a former joiner that has no copy, and the description does not say which it is.
`can_rebuild`, `first_run::is_majority` and transfers would then count a copy that does not exist, and a node might set aside data that is needed. The present error only keeps a node down.

**Test.** `damage-after-a-move-is-aimed-back` is expected to fail. `CONTROL=1` is its control.
