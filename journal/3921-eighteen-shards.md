# Eighteen shards on three nodes

## The problem

[Sixty](117-sixty-shards.md) were chosen before shards could split. At 60,000 messages a second, nearly every message then has an entry of its own, with its own Raft frames, and a step visits three times as many shards.

## Measured

Three nodes shared six cores of a 32-core EPYC machine, with the light generator on two more and the data in memory. Builds kept the other 24 cores full. The builds here have no link-time optimisation.

| Load | Shards | p50, ms | p99, ms | CPU, µs | Largest node, MiB | Stolen cores |
|---|---|---|---|---|---|---|
| `tokens` at 400,000 a second, three alternating runs of 5 s, without slices | 60 | 10.1, 9.6, 8.8 | 41, 34, 30 | 11.2, 11.2, 10.8 | 323, 314, 309 | 0.04 to 0.08 |
| | **18** | 7.7, 7.3, 7.8 | 23, 29, 23 | 10.2, 10.2, 10.3 | 315, 289, 301 | 0.09 to 0.17 |
| Chat at 32,000 a second, development profile, one run each: least, median and most of six seconds | 60 | 4.0, 4.5, 5.1 | 12, 17, 35 | 119, 124, 127 | 277 | 0.13 |
| | **18** | 3.1, 3.3, 4.3 | 9, 11, 22 | 109, 112, 125 | 236 | 0.04 |

**Neither scenario ran at full size.** At 2M a second a node has six workers, and so only one leader for each. A shard that is much busier than the others can then not be evened out by moving small ones.

## The choice

Six for each founder, within 18 and 60, or four for each if that is more. Ten founders or more get what they did. Shards split for a grown cluster only once it has more than doubled, and until then each node still leads three.
A test grows the default to 40 and to 200 nodes, in the control group's logic alone.

A shard now splits at 250,000 calls a second, so that 4M messages a second, or about 232,000 calls for each shard, split none. The plan was 400,000. But a call takes a leader about 3 µs, so one core could never reach that.

A shard keeps three times as many decoded records, and the store four times as many unread lives, so a node's totals stay about the same. Neither limit was timed by itself.

The reproductions keep their 60 shards, since their loads were chosen for those. The audit's budget for sessions shrinks with the shards, so each shard's part stays the same.
