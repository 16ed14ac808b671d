# Waits of the core that remain, and why

These were reasoned about. No fix was built for any, and nobody else has checked the arguments.

**Two of four replicas in a move** ([1510](1510-seventh-review-of-changed-tests.md)) can't always serve. A move never lowers the number of copies, so for a while four replicas have caught up. Cut them into two pairs.
Neither can tell that from the other's death, and both must not serve. So under any protocol some pair of sound replicas waits.

**Too few witnesses.** [211](211-a-majority-without-witnesses.md) shows that either those writes wait or a restart does. [2042](2042-an-emptied-witness-and-a-cut-link.md) has the emptied witness.

The others could be fixed, so they are known issues:

| Wait | What a fix would need |
|---|---|
| A full disk beside a dead node | Each entry must be on two disks, in order. A delete could pass sends that do not fit only if the leader took those back. Where it is unknown what the absent replica has, to discard could lose data. |
| A failover beside very slow disks or links | Its three steps take two syncs each, so no bound holds for every speed. |
| A node that has missed a split, and reaches no node of the upper half | It would have to keep its old copy apart from its replica, which the store can't do. |
| A split beside syncs of nearly 500 ms | The upper half waits for 18 to 27 syncs. To order the split between two checkpoints would leave about 19, which is still over 9 s. The child would have to serve before its first checkpoint. |
| A leader that lacks CPU | It can't tell a starved node from a busy shard, whose load would follow it to the next leader. |
