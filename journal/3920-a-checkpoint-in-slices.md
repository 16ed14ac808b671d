# A checkpoint in slices

## The problem

A step copied all of one shard's changed records, and the worker's other shards waited for it. With 6 shards in place of 60, the p99 of 60,000 messages a second had risen from 18–34 ms to 36–41.
That was the suspected cause, and it stood in the way of [fewer shards](3921-eighteen-shards.md).

## The options

| Option | Verdict |
|---|---|
| Cut first, and copy a record before it next changes | No shard would wait. But every change of a record would test a flag, of which a slot has none left, and a transfer that replaces the state in between would leave half a checkpoint. Not built. |
| Copy ahead, and copy again what has changed since | It needs the same test, and a map from slots to their copies. Not built. |
| **The shard applies nothing between its first slice and its last** | Chosen. |

A slice only reads the table. The cut is still made in one step, the last, with the note, the summary, the sessions and the slots' flags. So nothing changes for splits, transfers, erasure or a crash,
and a copy goes with its state if that is replaced. A shard could already wait to apply, for a record from the index. A leader that has paused for a backup is still copied in one step.

A slice has 1,024 records, and as many again for each 64 calls that the step has applied. By arithmetic, a fixed slice would hold a shard of `chat-capacity` up for eight steps of 2 ms, four times a second.

## Measured

Three nodes with 6 shards shared six cores, at 40,000 messages of 512 B a second with the data in memory. They changed between the two ways every 4 s, three times each. Under 0.1 cores were stolen, and builds kept the machine's other cores full.

| | Collecting in one step: median; ninth decile | Each second's p99: least, median, most | p50 | CPU |
|---|---|---|---|---|
| A whole shard | 1.67; 2.76 ms | 5.2, 8.1, 54 ms | 3.2 ms | 85 µs |
| Slices | 0.06; 0.30 ms | 6.8, 10.8, 24 ms | 3.5 ms | 83 µs |

**The steps are short now, but no gain in the p99 is established.** A whole shard took under 3 ms, so the suspicion can't explain a p99 of 36 ms. The thread that saves a checkpoint and the merges compete for the same cores, and were not timed apart.
Telling the shards that a checkpoint is durable is still one step, which took 1.3 ms.

## In the simulator

Three drawn seeds in four copy one or three records in a slice, and setups with small disks two. The audit compares replicas' checkpoints at equal indexes, as before.

Seeds with lasting faults keep the production slice, like their other limits. I first gave them small ones too. That changed the course of seed 22362110, which then met the known issue of
[1500](1500-the-check-of-workers-and-erasure.md) again: an emptied witness waits for a shard whose drained voter has stopped. That bug is still there. ([3985](3985-the-check-of-slices-and-streams.md) found it to be the judge's, and gave those seeds small slices again.)
