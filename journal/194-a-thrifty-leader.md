# At light load a leader sends an entry at once to only one follower

## The problem

At a twentieth of Tidewell's rate, 40 nodes used 7 cores. Nothing shares a packet or a sync at that rate, so a message and its
commit cost nearly six syncs. A profile showed that the time goes to waking threads, and not to the broker's own code.

## Options

These are single runs of 10 s on a development machine. The leader that always sends to both followers is `20c0ab1`.

| Scenario | Option | p50 | p99 | Cores | Syncs a second |
|---|---|---|---|---|---|
| `light` | Both followers at once | 1.7 ms | 3.5 ms | 7.1 | 16,500 |
| `light` | One at once, the other after 3 ms or with the heartbeat | 1.4 ms | 3.8 ms | 5.6 | 12,300 |
| `light` without idle channels | The same, and commits wait up to 100 ms for a send | 1.2 ms | 3.3 ms | 4.2 | 7,600 |
| `tidewell` | Both followers at once | 3.3 ms | 7.6 ms | 18.1 | 29,600 |
| `tidewell` without idle channels | One at once, the other after 4 ms | 4.2 ms | 10.0 ms | 17.6 | 24,300 |

## The choice

A leader is thrifty while its node takes fewer than about 640 sends a second. At the peak, thrift saved little and cost the faster of
two answers. On a quiet machine, one run of `light` of 20 s used 3.9 cores, against a target of 3.5, with a p50 of 1.1 ms.

We rejected the longer wait for commits, although it saves most. The broker cannot tell whether an application awaits a commit, and
a loop that awaits each one would handle ten messages a second.

## What went wrong

We expected a change of timing to need nothing else, and the simulator showed otherwise.

- Large entries pushed a deferred entry out of the leader's memory, and the follower then depended on a leader's disk that hung.
  A leader now defers at most 64 KiB.
- The followers' logs now usually differ at an election. The new leader read no entry back for the shorter one until a heartbeat had
  come from it, which took up to 100 ms. An answer to an append now counts too.
- The follower that is not the preferred leader wins more often, and hands over later. That exposed a client that began its
  background reattaches from the first hold at every new leader.
