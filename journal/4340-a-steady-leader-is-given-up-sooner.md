# A steady leader is given up sooner

## The problem

A zone that falls silent stalls a third of the messages. One in a hundred of a window of 10 s is 300 ms of that third's traffic. So the window's p99 is about the stall less 300 ms,
and a stall under 300 ms hardly shows in it. At `c9859973` the stalls were 367 ms in `tokens-slice`, and 416 and 545 ms in `tokens-failover`. At least 280 ms of each were the [election timeout](220-timeouts-that-follow-the-heartbeats.md).

That timeout is twice the longest gap between heartbeats, which come every 100 ms and so miss most short stalls. But a busy leader sends entries every millisecond or two. Their longest gap in 10 to 20 s was 9 to 24 ms.

## Options

| Option | Verdict |
|---|---|
| Heartbeats every 50 ms | An idle cluster costs 40% more (220). |
| 150 ms for everybody | Nothing shows that a quiet node is punctual, and a laptop or a shared host often is not. |
| A few times the entries' longest gap | The entries may simply end, and the next heartbeat is then up to 100 ms away. Probes would mend that, with a new kind of message. |
| **One heartbeat's period and twice the longest gap or lateness, from 150 ms on, where that is shorter than the old timeout** | Chosen. It has no threshold: a gap of 90 ms gives the old timeout, and so do heartbeats alone. |

A leader that is not busy feeds its second follower only with its heartbeats, so it never counts as steady. My first scripts sent too little, and failed for that reason.
Leases and fences are as before, and no promise rests on the timeout.

**The price** is an election after a first hiccup of 150 to 280 ms, which used to be sat out. Its gap then lengthens the timeout for 10 to 20 s.
It must not raise the cluster's floor for an hour, or the rule would make later failovers slower than they were. So a mistake is now measured by the gap in the entries, where that is shorter than the heartbeats'.

## What it gains by itself

This is `tokens-slice` for 90 s on 32 cores that ran nothing else, with one zone paused from second 25 to 37, and another cut off from 75 to 87. The build is `c9859973` with timers and this rule, which a variable switched off.
Each column is one run. The host took at most 0.1 cores. No send failed, no run had a violation, and no healthy leader was given up.

| Pause; cut | Off | On | On, with the folders in memory |
|---|---|---|---|
| The followers' timeout, ms | 280; 280 to 403 | 150; 150 | 150; 150 |
| The longest wait in the 12 shards that lost their leader, ms | 377; 550 | 232; 235 | 251; 244 |
| The worst window's p99 from the fault to the next, ms | 172; 133 | 60; 39 | 54; 23 |

The windows also have the zone's return, and [bad seconds of another cause](4341-the-core-that-takes-the-disk-s-interrupts.md).
In five later runs the host took 1 to 12 cores, and still no healthy leader was given up. With 12 stolen, the timeout had grown to 333 to 502 ms by itself.

The simulator's `steady_leaders` scripts cross the early election with twelve kinds of fault, on the old leader and on its successor. Random seeds are not busy enough to reach the rule.
So 40 seeds of each of seven families also ran with every leader counted as steady, and all passed.
