# A damaged node exited during a move, beside two sound copies

**Found by** an independent test of the limits, in [1192](1192-damage-after-a-move-is-aimed-back.md), which has the story.

**Cause.** The description calls a node joining when a move is aimed back at it, so it counted one copy too few.

**Fix.** Before it gives up during a move, the node asks the members. It rebuilds if two of them report a sound, voting copy of each of its shards.

**Test.** `damage-after-a-move-is-aimed-back`, which no longer allows the exit.

**Limit.** If one of those two is down, nothing shows that it has a copy, and the node still exits with its data.
