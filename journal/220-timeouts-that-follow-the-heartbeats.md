# The election timeout follows the heartbeats

## The problem

A paused or cut-off leader stalled its channels for about a second, of which 800 ms was a fixed election timeout. The target is
400 ms. But an iteration of the engine can take 150 ms in overload, no election may happen without a fault, and heartbeats are
most of what an idle cluster costs.

## The options

1. **Short fixed timers.** Heartbeats every 50 ms, a timeout of 280 ms, and a lease of 150 ms that the heartbeats alone keep alive.
   It is the feature `fixed-timers` in `67c3291`, and `a6eff41` removes it.
2. **Adaptive timers.** Heartbeats stay at 100 ms. The timeout is twice the longest gap of the last 10 to 20 s, from 280 to 800 ms.
   A node's own late timers count as gaps too, because what stalled it may have stalled its leader. Raft traffic for any shard
   counts as a sign of life. The lease is [fitted to the round trip and renewed on demand](221-leases-that-followers-grant.md).

Each figure is from one run of the optimised debug build, on a 32-core VM that ran nothing else. "Before" is `2f613a1`. Both
options were built on `80d02dd`, where every hold was still reattached at once after an election.

| | Before | Fixed | Adaptive |
|---|---|---|---|
| `tidewell` at `--scale 0.15` on 6 nodes, pause: longest stall; longest attach | 946; 1,106 ms | 383; 322 ms | 375; 311 ms |
| The same, cut | 987; 1,139 ms | 350; 350 ms | 346; 330 ms |
| The same, kill | 330; 350 ms | 97; 127 ms | 70; 165 ms |
| `idle` at `--scale 0.001` for 6 s, cores | 0.45 | 0.63 | 0.45 |
| `light` with 110,000 attached channels for 8 s, cores | 7.96 | 8.06 | 7.86 |
| `capacity` with 1.2M channels, stepping at once from 100,000 to 800,000 a second: elections | not run | 0 | 0 |
| Simulator: a leader whose iterations grow from 150 to 500 ms | not run | replaced | kept |
| Simulator: every link has a 350 ms round trip | not run | delivers nothing | delivers |

An earlier run of the adaptive timers paused a node 8 s after it had restarted, and stalled for 430 ms.

At `45d25b6`, where holds with news are reattached first, the same six nodes stalled for 309 ms (pause), 305 ms (cut) and 96 ms
(kill). **`dense` still misses its 500 ms.** In a 30 s run that began 3 s after the preload, its followers waited 407 to 550 ms for a
data shard's leader, so some node had recently been 100 to 175 ms late. It stalled for 991 ms after the cut and 223 ms after the kill.
Its longest wait after the pause was 5.2 s, which detection does not explain, and whose cause we have not found.

## The choice

Adaptive. The stalls are the same, and the fixed timers miss the target of 0.5 cores for `idle`. We had expected the fixed timers
to lose leaders in overload, and in that run they did not. The price is that a node which has just been late is given up to 800 ms
when it really fails. We have not measured false detections on separate machines. A follower logs "the leader has fallen silent"
with the length of the silence, so they can be counted.

We did not build a probe after a missed heartbeat. A stalled host does not answer a probe either, and one lost packet cannot cause
an election, since both followers must give up. The timeout would be no shorter for it.

## Waits that hid in the election

With the timeout shorter, four waits of 50 to 100 ms mattered. The simulator now requires a send within 30 ms of a kill.

- A follower ignored a request for a pre-vote that came just before it noticed the failure itself. It now keeps the request.
- A follower with the longer log waited for its turn in the stagger. It now campaigns as soon as it refuses the other.
- A follower with a sync under way skipped its campaign until the next attempt. It now campaigns when the sync ends.
- A new leader read entries back for a lagging follower only after that follower's next heartbeat. It now probes its followers.

Campaigning without waiting for a tick had a cost that we did not foresee. At a cluster's founding the preferred node asked for
votes before its peers were serving, and lost. A node's first campaign therefore still waits 25 ms.
