# How many shards a new cluster gets

## The problem

The number of shards is fixed when a cluster is founded. Nodes lead whole shards, so with few shards for each node some lead far
more than the mean, and nodes beyond the number of shards lead none. But each shard has its own batches and Raft entries.
The default was 48, or four for each founder.

## What too few cost

The busiest node's share as a multiple of the mean, for leaders / replicas, at the worst size from 3 nodes up to that in the heading.
This is arithmetic, for counts that are within one of each other, and takes shards to be equally busy. Unequal zones add to it.

| Shards | To 12 nodes | To 24 | To 40 | To 100 | To 200 |
|---|---|---|---|---|---|
| 48 | 1.15 / 1.07 | 1.44 / 1.12 | 1.67 / 1.22 | 2.08 / 1.48 | 4.17 / 1.99 |
| 120 | 1.05 / 1.01 | 1.15 / 1.05 | 1.30 / 1.08 | 1.67 / 1.24 | 1.98 / 1.49 |
| **240** | 1.02 / 1.01 | 1.06 / 1.02 | 1.14 / 1.04 | 1.32 / 1.11 | 1.67 / 1.24 |
| 480 | 1.01 / 1.00 | 1.03 / 1.01 | 1.06 / 1.02 | 1.19 / 1.06 | 1.32 / 1.12 |
| 960 | 1.01 / 1.00 | 1.01 / 1.01 | 1.03 / 1.01 | 1.09 / 1.03 | 1.19 / 1.06 |

With four shards or more for each node, none leads over a quarter more than the mean.

## What too many cost

Three nodes are the worst case, since each has every shard. Five rounds, each of all five counts in turn:

```sh
runnel bench scenarios/dense.toml --set 'serve_args=["--shards","240"]' --set warm_up=4s --set measure=15s \
    --set classes.idle.channels=1000 --set classes.talking.channels=200000 --set 'read_back={untouched=0.01,replayed=0.01}'
```

| Shards | CPU for a message, in µs | Against 48 in the same round, median | Resident in all nodes |
|---|---|---|---|
| 48 | 52, 59, 38, 47, 36 | 1 | 0.92 to 0.96 GB |
| 120 | 61, 52, 39, 59, 37 | 1.04 | 0.96 to 1.02 GB |
| 240 | 67, 65, 43, 61, 45 | 1.24 | 1.04 to 1.11 GB |
| 480 | 80, 58, 56, 66, 52 | 1.44 | 1.21 to 1.29 GB |
| 960 | 83, 57, 58, 53, 52 | 1.45 | 1.52 to 1.58 GB |

The machine, a 32-core Xeon, was shared and overloaded, with a load average of 30 to 200. A node that waits for a core makes larger
batches and so looks cheaper, which is why the rounds differ. Trust the trend only. Waits were noise, with p99 from 14 ms to 1.4 s.
In the third round, 960 shards delivered only 46,500 of the 60,000 messages a second. No run had a violation.

## The choice

120, or four for each founder if that is more, rounded up to a multiple of the founders. It is nearly free on three nodes. Up to
40 nodes the busiest leads at most 30% more than the mean, and it is usable to 120.

240 was the first choice, since nothing makes up for too few shards and another node makes up for CPU. But every small cluster
would pay a quarter more CPU and 50 MB a node for a size that few reach. Someone who expects more than 40 nodes should ask for
four times the most that they expect.

On a quiet machine 120 were not nearly free, and the default became [60](117-sixty-shards.md).
