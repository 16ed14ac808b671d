# The pass over the clients, in slices

## The problem

A commit took 14 ms at 2M a second, of which the log had under 4. The rest were [steps of workers](4050-where-the-time-goes-on-three-nodes.md): one reads the link, one appends, one acknowledges, one reads that, and one applies.
Timers in the step showed that 29% of the workers' time was the pass over the clients. All workers made it at the same moment, in one piece, and then all had 4 ms of sends to admit.

## The options

The settings took turns each second in random order, nine times each, with six workers a node and 0.01 cores stolen. The switches are in the commit "Try the slices of a pass".

| | Median, ms | Seconds' p99: second best, median, second worst | CPU, µs | Commit, ms |
|---|---|---|---|---|
| The pass in one piece | 14.0 | 25, 29, 37 | 8.2 | 6.1 |
| **Slices of 0.3 ms** | 13.0 | 23, 29, 31 | 8.3 | 4.8 |
| And followers apply 32 KiB at a time, not 128 | 13.1 | 28, 29, 35 | 8.5 | 4.9 |
| And steps are 0.3 ms apart, not 0.7 | 13.0 | 27, 32, 38 | 8.8 | 5.1 |
| And an interval of 2.5 ms, not 4 | 11.1 | 26, 28, 30 | 9.0 | 4.6 |
| That, and appends overtake a waiting heartbeat | 12.7 | 28, 32, 38 | 9.1 | 5.6 |
| An interval of 1.5 ms, with slices of 0.15 | 11.7 | 27, 37, 47 | 9.1 | 5.5 |

The same for `dense`, four times each:

| | Median, ms | p99: best, a middle one, worst | CPU, µs |
|---|---|---|---|
| The pass in one piece | 4.7 | 7.7, 8.3, 9.5 | 87 |
| **Slices** | 4.4 | 7.0, 7.5, 9.2 | 85 |
| And an interval of 0.25 ms | 4.2 | 6.2, 7.4, 7.8 | 93 |

The gain is about 1 ms at the median, and none is shown at the p99. A shorter interval buys 2 ms more for a twelfth more CPU, and leaves the p99 as it is, so it was not taken.

Two workers for sockets alone were tried in single periods, beside three, four and five for shards. Four and two were among the better periods, but within their spread. Three for shards could not keep up. It still needs a policy for two numbers, and was not kept.

## What failed

The first slices let reads come before writes without a bound. A pass that outlasted its interval then starved the writes, and one second had a p99 of 774 ms. It also wrote to a client again whenever that had more output, which cost a core.
Now each client is written to once in a pass. A pass that begins before the last has ended is made in one piece, so a worker that is behind works as it did.
