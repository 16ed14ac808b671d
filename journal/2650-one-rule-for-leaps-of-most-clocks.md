# 2650. One rule says when most clocks have leapt

**How it showed.** An independent test of the fix in [entry 2233](2233-a-pause-undid-a-correction.md) found three bugs. Some of seven nodes missed the correction of four clocks, a restart forgot a leap ahead,
and one wrong clock kept a false leap going beside a node that was down.

**Cause.** Each node counted only the clocks that it heard just then. Two patches made up for the others: the logged lead stood until a majority ruled it out, and memory did the same for a leap ahead. Neither knew which clocks had shown the leap.

**Fix.** Both patches are gone. A leap counts while more clocks were last heard to show it than are now heard not to. While any clock is out, heartbeats pass on each node's word with a version, and that table is saved with the bounds.

**Rejected.**

| Option | Why not |
|---|---|
| A majority of all members | Stopped spares, or a zone that is cut off, would outvote every running clock. |
| Logging in each shard which clocks showed the leap | A shard whose nodes never hear those clocks would still miss it. |
| Heartbeats between all nodes during a leap | Their readings would change the vote on the bounds too, and a restart would still forget. |

**What no rule can give.** Let one of three nodes be down, and one of the others' clocks be set back. Either that one is wrong, or it and the absent one have been set right. The running nodes have the same inputs in both runs.
The first must have no effect, so the second counts only once the absent node is heard.

**Tests.** The cases `some-of-seven-nodes-miss-the-correction-of-most-clocks`, `a-restart-forgets-clocks-that-were-set-forward` and `one-wrong-clock-keeps-a-leap-going`.

**Cost.** About 15 bytes for each node in a heartbeat, while a clock is out. A node that went down with a wrong clock counts so until it returns or is removed, so a second such clock makes resume times late.
