# A node whose host takes its cores leads nothing

**Problem.** With [spaced writes](5101-writes-are-spaced-while-packets-queue.md), the slowest 1% on forty machines still belonged to a few nodes at a time, whose hosts took 1 to 2 of their 4 cores for tens of seconds.
One of them led nothing, so its input waited only 4 ms. It was given four shards when a zone was lost, and held their messages for 1.0 to 1.5 s for seven seconds. Its input never waited the 20 ms that [relief](4025-why-sends-failed-on-forty-machines.md) needs,
since the queue was in its tunnel.

**Choice.** A busy node reads its steal once a second. At a quarter of its cores, and twice most of its peers', it counts as overburdened until that ends. So its shards go one at a time, and none comes back.
[3696](3696-a-node-hands-over-when-its-input-waits.md) had dropped an estimate of steal for the input's wait. That wait needs load to show anything, and this does not.

| Turns of 20 s, three each, with 0.13 cores stolen from the mean node | Messages over 100 ms | p99, ms | Handovers a second |
|---|---|---|---|
| Relief as it was | 2.2% | 117 | 0.44 |
| From a wait of 8 ms, and twice the peers' | 1.7% | 110 | 0.64 |
| From 12 ms, with steal counted as a wait | 1.9% | 112 | 0.82 |

That run lacks the reports of seven machines of the load, and had few nodes with much steal. I did not keep either rule: the gain is small, and a lower limit would move shards on any busy machine. They are in `da760b88`.

| Turns of 30 s, five each, with 0.2 cores stolen | Messages over 100 ms | p99, ms | Median | Handovers a second |
|---|---|---|---|---|
| Without the rule | 1.9% | 123 | 39.4 | 0.82 |
| **With it** | **1.1%** | **102** | 39.2 | 0.93 |

The first 12 s of each turn are left out, and verdicts did not grow longer with relapses (`1a471fe5`).

**What it leaves.** A slower processor shows no steal, and such nodes now own most of the tail. Nodes that are nearly idle, or of `38686322`, report none, and nobody hands over to be rid of steal that its peers may share.
Three nodes are left out, as from all relief.

**Two faults** were found by an independent test, and mended after all runs on forty machines. Steal that began on all nodes at once moved leaders, since each measures another second: it must now stand out for 1.5 s.
And a node that had handed over became too idle to measure, and took its shards back: one with much steal now goes on measuring. The cases are `steal-that-all-share-moves-leaders` and `a-node-takes-shards-back-while-its-cores-are-stolen`.
