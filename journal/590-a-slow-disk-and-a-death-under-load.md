# Under load, a death beside a slow disk stopped shards

**How it showed.** One node died while each sync on another took a second. Its shards then waited for about 20 s, mostly until it returned
(`slow-disk-and-a-death-under-load`). Without load the same faults had passed since [335](335-timers-and-slow-majorities.md).

**Cause.** On a busy disk, each step of a failover waits for the batch that is being written and then for its own. The slow node's log showed that a
batch took 2 s, so a step took 4 s, and elections were given up after about 4 s. The simulator had missed this, because its slow disk drew one time for a whole batch.
`slow_syncs` now adds a time for each sync that the store makes.

| Cause | Fix | Longest wait in the simulator, with each fix added |
|---|---|---|
| A second of load is more than 64 KiB. Such batches got no [filler](300-damage-to-the-last-batch.md), and so took two syncs. | After a batch that took 100 ms at under 8 MiB a second, the writer keeps filler for four such batches. | 10 s |
| The grant of a pre-vote waited for the log, although it promises nothing. A slow node that had won handed over at once, to a replica that needed its vote and its confirmations. | The grant goes out at once. A replica reports whether it has a majority without the leader, and a leader that is merely slow keeps the shard unless it has. | 8.3 s |
| A paused leader still counted as a quick voter, so the first two elections were cut short. | A leader that has been given up does not count. | 7 s |

A failover now has three steps: the vote, the leader's first entry, and the send. A fourth comes first if only the slow node has the whole log.

**Tests.** [`slow_disks.rs`](../crates/sim/tests/simulation/slow_disks.rs), with a mutant for each fix. With real processes, the longest wait of three such faults fell from 20.5 s to 5.6 s.

**Cost.** A slow disk writes its log twice, also with large batches, and its newest segment can be up to 16 MiB longer. Beats have one more field, which is safe to ignore.

**What is left.** Four steps of two syncs each must fit in 10 s, so syncs of much over a second are still too slow. A client that has no session in the shard needs a fifth
step, and in the worst case waited for just 10 s. A batch that begins a segment takes two syncs more, and a disk that is short of room gets no filler.

The case was run twice after the fix. The first run held. In the second, at 3b41dc9 and a load of 100 on 32 cores, the slow disk's faults held, but one shard waited for 10.1 s in
another of the case's faults: a node froze over round trips of 560 ms. The cause was not found. The simulator takes 3.75 s for that fault, with or without the two changes to elections.
