# 1681. When shards split, and what it costs

## Decisions

**Who finds a shard too busy or too large?** The control group could collect every shard's rate, but its news would then change at each review. So the leader judges, over 30 s, and reports
only a verdict, with the end of its range so that a late report splits nothing twice. The thresholds of 200,000 calls a second and 32 GiB are estimates, and no run has reached them.

**One hot channel** would split its shard 26 times, and shards never merge. The leader could sample hashes to see whether its load divides, at a cost for each call. Instead a shard with less than half
the average of hashes is left alone, which wastes two splits.

**Too few.** Splitting as soon as nodes lead fewer than four would overrule `--shards` at founding, and would fire while all nodes are replaced. So it waits until the cluster has more than doubled.

**A new cluster still has 60 shards.** With 6, the load below took 5.9 cores and not 7.6, in one run of each. But `tokens` has not been measured with fewer.

## Measured

One run each at `a9eaa2bc`, on a quiet machine of 32 cores, of which at most 0.04 were stolen. No send failed, and there was no violation.

| Scenario | Longest stall |
|---|---|
| `split`, shortened to 21 s: 60,000 messages a second, 44,000 channels in a shard | 138, 270 and 161 ms in three splits |
| The same with `--shards=6`: 440,000 channels in a shard | 214, 197 and 154 ms |
| `outgrow`: 3 nodes become 60 and 6 shards 240, with five kills | 573 ms |

`outgrow` ended with every node leading four shards, after 696 moves where 684 would do. Its stalls of about 540 ms come in every wave of joins, and are not told apart by splits, moves and kills.
