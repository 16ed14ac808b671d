# What a pass of erasure waits for

**The problem** is [4560](4560-streams-and-dying-workers-stopped-erasure.md). No handle or verdict says when its name died, and a vacant record does not either.

| Option | Why not |
|---|---|
| Leave dead names out of checkpoints | A row after the checkpoint may create the channel again, and has only the handle. |
| Store a time with each name | It needs a new disk format, so it would not help a cluster before `finalize`. |
| Remember the names of the first look, and wait for those | A client that retries a deleted stream has the same name bound again and again. A verdict would still take 11 minutes. |
| Wait until a summary is 5 s past the cutoff | With the least `erase_within` the cutoff moves every 5 s, so no replica would ever reach it. |
| Drop all verdicts at each cutoff | A worker that had only been cut off could no longer take its verdict back. |
| Set a receiver back for any dead name in a copy | Under load every copy has one, so a long rebalancing would stop erasure. |

None of these was built. **The choice** changes no stored byte, and nothing that an entry does:

1. A replica knows in memory when each part of its handles was first bound. It has reached a cutoff only when all were bound later, and its leader unbinds them all as the cutoff passes. A replica that is stuck is then one that is behind, for which passes already had a rule.
2. A leader drops a verdict whose channel has expired, by an `Acquit` with an empty name. Earlier releases apply that alike.
3. A pass that still meets a dead verdict or tombstone sweeps all the same, and withholds its claim until a later sweep meets none of the same names.
4. A copy with handles or verdicts counts as 10 s older than its checkpoint. So that this holds, a new leader unbinds what it inherits with its first entry, and one that was held up unbinds everything.

**A wrong guess** was that a pass may simply ignore handles that were bound after its cutoff. It counts deaths as of its own start, so the next pass saw no new death, and left the name in the tables that the first had written.
A sweep that leaves any dead name now leaves one death uncounted.

Another was that a new leader can propose those unbindings at once, or leave them in an open batch. Queries wait for an open batch, so beside a slow disk a failover then missed its 6.1 s in the simulator.
They now wait outside any batch for whatever is logged first.

**What is left.** A channel with a verdict may expire while its shard has no leader. A copy from the next leader's first second then brings that name to a node that claims the cutoff. That node's next pass removes it.
[4518](4518-three-faults-in-the-fixes-of-erasure.md) has closed that since.
