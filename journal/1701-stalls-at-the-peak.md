# Stalls at a million messages a second

## What was measured

Shortened forms of `tokens-failover`, `tokens-rolling` and `tokens-bursts`, on one machine of 32 cores with one disk. **Each figure is one run,** and the host stole
so much during the later ones that the two columns can't be compared closely. "Later" is `d9cacf02`, which has much other work too.

| Event | `a771935f` (under 0.2 cores stolen) | Later (cores stolen) | Goal |
|---|---|---|---|
| A zone is killed | 171 ms | 189, 249 ms (5.1, 3.2) | 500 ms |
| It returns after 8 s: longest stall; settled p99 | 623; 334 ms | See below | 500; 100 ms |
| A zone is paused | 606; 224 ms | 745; 104 ms (4.3) | 500; 100 ms |
| A zone is cut off | 3,768; 2,114 ms | 680; 59 ms (4.3) | 500; 100 ms |
| A node is restarted | 457 ms | 167 ms (1.0) | 200 ms |
| Three nodes join | 578 ms | 635 ms (1.0), before the fix below | 200 ms |
| Bursts: worst-window p99 | 110 ms | Not measured | 50 ms |

In the cut at `a771935f`, a few percent of the messages waited longer and longer until the load ended. I did not find the cause. It did not come again, nor at a twentieth of the size.

`dense-failover`, with its three faults squeezed into 24 s, stalled for 173, 643 and 889 ms (0.2 cores stolen). `4c8de10f` stalled for 274 ms in the kill, and never recovered from the pause (0.8).

## A wrong guess: the holders

I expected the 1.2M holds to dominate, and meant to have clients reattach streaming channels first. They already do in effect: a streaming channel nearly always has an uncommitted message,
so the new leader names it together with `Opened`. Twenty handovers at once, with 400,000 reattaches, stalled messages for only 113 ms.
A change of leader is about seven syncs and seven hops to or from a client, and the measured stalls were indeed about seven times the median wait of the moment.
A silent failure adds the election timeout, which grows with the lateness of heartbeats. I left that alone, since it is what prevents false elections.

Three syncs could be overlapped: the successor's last entries with its vote, its vote with its request, and its first entry with its announcement. None of that is built.

## Handovers in a move timed out

A trace of slow deliveries by shard showed that in growth, single shards stopped for about 600 ms, which is the handover's timeout and a little more.
A leader that is being replaced hands over one tick after the exchange is committed. The new replica has stored that entry, but may still be applying what came before,
and Raft ignores a request to campaign while a change of members is not applied. A simulator script reproduced it, with a send of 525 ms.
A leader that is in no hurry now chooses only a voter that reports having applied the change. In that script every send then takes under 200 ms. The full-size run was not repeated.

## Catching up

The return of a zone hurt more than its loss. With a `history` of 2 s its nodes must copy all of their shards, and then replay the log.

| Transfers and log | p99 in the five seconds from the return | Settled p99 | Entries read back | Stolen cores |
|---|---|---|---|---|
| Neither is paced (`--move-rate 100GiB`) | 92, 184, 64, 67, 55 ms | 121 ms | 78,000 | 5.1 |
| Both are paced | 53, 27, 81, 140, 78 ms | 442 ms | 237,000 | 3.2 |

Pacing the transfers at the move rate only put the trouble off. Its 442 ms came in the sixth second, and may have been the host's doing. But it certainly tripled the replay,
and left shards short of a copy for longer. It is in "Make catching up yield to the traffic", and was removed again.

The pace of the log stays: twice the shard's traffic plus the move rate, and no limit once the shard needs that follower. With a usual `history` the log is the only way to catch up, and the backlog can be
minutes long. The simulator shows that the pace holds and ends in less time than the absence took. **Its gain in latency has not been measured by itself.**
A lower priority for the reading threads was not tried, since a busy host starves such threads.
