# Free-running workers, or fork-join

## The problem

[Workers](1430-workers-that-pause-together.md) need a scheduler. Two were built on the same types:

- **Free-running.** Each worker steps when it has input, and all pause only for the control step.
- **Fork-join.** All read their sockets, wait for each other, advance their shards, and wait again. It is in the commit "Add a fork-join scheduler, to compare it with
  free-running workers", where `RUNNEL_FORK_JOIN=1` chooses it.

The rule was set beforehand: keep fork-join if it comes within 15% on both throughput and p99.

## The comparison

These are three alternating runs of `tokens`, with 200,000 channels and 3 s for each rate. Three nodes shared 22 of a quiet EPYC machine's 32 cores, and the host took at most 0.2. Every message was checked.

| Load | Free-running | Fork-join |
|---|---|---|
| 500,000 a second: p99 in ms | 13.7, 12.4, 12.4 | 17.9, 19.8, 19.7 |
| 1M: p99 | 45, 26, 31 | 70, 59, 85 |
| 1M: CPU for a message in µs | 16.7, 15.9, 16.0 | 13.2, 12.7, 12.8 |
| 2M offered: millions delivered | 1.66, 1.89, 1.83 | 1.27, 1.63, 1.59 |
| 700,000, a fifth of it on one shard: p99 | 21, 16, 22 | 52, 38, 42 |
| 700,000, beside seven busy loops: p99 | 23, 21, 23 | 28, 27, 28 |

Free-running workers stay. Fork-join's ceiling is within 15%, but none of its tails is.

It was not a clean win. Fork-join uses up to a fifth less CPU, because its barriers batch the work. In a first single run at 200,000 a second it was also better on p99, with 15 ms against 27.
The table is from after free-running workers had been [made to batch too](1441-the-number-of-workers-follows-the-load.md#the-policy). I had expected the competing process to hurt fork-join most, but the hot shard did.

## What limits them

The target of 2M at a p99 of 25 ms is missed: that p99 holds to just under 1M. At the ceiling a message costs 9.1 to 10.4 µs, so 22 full cores would carry about 2.3M. The nodes use only 17 to 18.5 of them,
and 6, 8 or 10 workers each all gave 1.8M to 1.9M. The likely cause is the pause, in which all wait for the slowest worker, but that was not measured again after steps could be cut short.
Two of eleven such runs fell to 1.1M to 1.2M, for a reason that was not found.

With TLS and access tokens, one run had a p99 of 67 ms at 1M, and a ceiling of 1.48M at 11.3 µs. That fall is about the rise in CPU for a message, so it does not point to the single link between two nodes.
Several links were not tried.
