# Idle nodes wake together, and seldom

## The problem

`idle` took 0.55 to 0.60 cores against a target of 0.5, and 12k channels took nearly as much. A node woke 166 times a second: its engine 141 times, for 40 ticks,
about 45 beats and 60 pings, and two background threads ten times each. The engine's wake-ups took 60 µs each, and no function of ours had 2% of a profile. The cost is in
being woken, with cold caches, and not in what is then done.

## What we did

1. **All nodes beat on the tenths of a second of the time of day,** so a node's beats go and come in one burst. The pause is still at most 100 ms of the monotonic clock.
2. **A quiet node has no ticks between beats.** It is [quiet](../crates/core/src/broker/quiet.rs) only while no finer timer could fall due, and any turn can end that.
3. **Clients ping on the quarters of a second.** How often they ping, and how long they wait, is as before on average, and a ping is still given 3 s.
4. [Background threads rest longer.](147-background-work-at-rest.md)

With 12k channels, at the same time on a busy machine, 20 s each:

| | Wake-ups a second, each node | Cores |
|---|---|---|
| Before | 141 | 0.36 |
| All but the clients' part, as if their clocks were far apart | 73 | 0.26 |
| All | 46 | 0.18 |

On a machine of its own, [in turn](../bench/results/quiet.json):

| | Before, `86aed46` | After, `fac9078` |
|---|---|---|
| 12M channels, cores | 0.58, 0.54, 0.59 | 0.33, 0.33, 0.33 |
| 12k channels | 0.50, 0.44, 0.49 | 0.29, 0.29, 0.29 |
| `dense`, 12 s: CPU for a message | 78, 69, 77 µs | 69, 71, 74 µs |
| Its worst-window p99 | 13.8, 12.5, 13.3 ms | 11.8, 12.4, 13.1 ms |

We have not measured 40 nodes under load with this, nor nodes whose clocks differ.

## What went wrong

Nodes that tick together also campaigned together, and split their votes. No seed failed for it; we saw it by timing 2,000 failovers of a quiet shard in the simulator:

| | Killed leader: p99, longest | Over 150 ms | Paused leader: mean, longest |
|---|---|---|---|
| Before | 77, 360 ms | 1 | 766, 822 ms |
| Common ticks | 79, 1,049 ms | 15 | 774, 828 ms |
| and a campaign begins at its very time | 56, 383 ms | 7 | 757, 805 ms |
| and a second try keeps clear of the next replica's first | 56, 58 ms | 0 | 757, 805 ms |

## The lease

A beat renews the lease as of the beat that it echoes. Beats that cross echo the last but one, which leaves a quiet leader 100 ms to spare. Before, it had between 75
and 200, by the nodes' phases and by how late a tick came. So the worst case is better, and the usual one may be worse. This is arithmetic, and was not measured. A commit renews
the lease too, and one that lapses delays a delivery until the next beat.

## Not tried

Sleeping through whatever arrives would delay the first message after a lull. `SO_RCVLOWAT` could keep a ping from waking the engine, but so it would any other small
request. Fewer pings or beats would find failures later.
