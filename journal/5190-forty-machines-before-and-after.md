# Forty machines, before and after

**The median fell from 53 to 58 ms to 39 to 41, and the worst window through a zone's loss from 529 to 721 ms to 223 to 270. No send failed. The targets of 25 and 50 ms are missed.**

## Method

It is that of [4020](4020-where-the-time-goes-on-forty-machines.md): 40 nodes in three zones and 30 machines of load, all virtual with 4 cores and tunnels, whose processors may differ by a factor of 2. The nodes ran as root, with default settings.
The release builds of `ef66f094` and `38686322` took turns on the same machines, each with its own generator, for 150 s of `tokens-fleet` with `light.tick=2ms`.

- At second 30 a zone was cut off and lost its unsynced writes. It was started again at 50.
- From second 86, a fault of 4 to 6 s came every 8 s, in turn on one node of each zone: a pause, a disk capped at 10 MiB/s, a cut outwards, a loss of power, a cut, a capped disk, a cut inwards and a pause.
- Each machine of the load also sent 200 bare echoes a second to the nodes.

The [reports](../bench/results/machines/fleet) are `spacing-*`. Their stage `output` is too long for the new build, by a mistake in its timer that has been mended.
**Three changes came after these runs,** and were not measured there: writers are not spaced, steal must last 1.5 s, and a node with much of it goes on measuring. This load has no writers.

## The table

| Three runs each | `38686322` | `ef66f094` | Target |
|---|---|---|---|
| Before any fault: the median, ms | 58; 53; 54 | **41; 40; 39** | 25 |
| Its worst window | 255; 316; 277 | **168; 114; 197** | 100 |
| The median second's p99 | 193; 232; 187 | 154; 105; 141 | |
| The p99 of machines of the load with under half a core stolen | 227; 237; 221 | 121; 108; 111 | |
| That of the others, and their number | 214 (5); 359 (1); 154 (1) | 227 (7); 135 (3); 285 (4) | |
| The median while the zone is away | 76; 66; 65 | 48; 41; 39 | |
| The worst window with its loss and return | 614; 529; 721 | **270; 223; 259** | 250 |
| The longest wait at the loss, s | 3.0; 2.1; 6.6 | **1.7; 1.2; 1.2** | 1 |
| At the return | 2.7; 1.3; 1.7 | **0.9; 1.4; 0.6** | 1 |
| Through a fault every 8 s | 2.3; 2.1; 2.6 | **0.8; 1.2; 5.8** | 1.5 |
| The worst window meanwhile, ms | 378; 332; 318 | 151; 159; 180 | |
| Failed sends, of 450M | 592; 0; 505 | **0; 0; 0** | 0 |
| The echo beside the load: median; p99, ms | 16, 91; 16, 183; 15, 112 | 7.6, 59; 8.0, 34; 8.0, 79 | |
| Cores stolen from the mean node; from the worst | 0.21, 1.3; 0.14, 0.6; 0.19, 0.9 | 0.34, 1.6; 0.22, 1.1; 0.14, 0.6 | |
| `tidewell` for 30 s: the median | 8.4; 8.1; 8.5 | 8.6; 8.4; 9.2 | |
| Its p99; its worst window | 41, 52; 28, 33; 31, 34 | **28, 31; 20, 20; 26, 32** | A second's p99 of 25 |
| The echo's p99 beside it, with 0.2 to 0.3 cores stolen | 23; 12; 20 | 22; 11; 14 | |

No run had a wrong answer or lost a message. **The 5.8 s** were of two shards at the last pause. In that run the machines' tunnels to the node of the cut before it were still down for 16 machines over a minute later, as their own status said.
Four parts of the load therefore ended with "the cluster is not whole". I infer that the two shards had lost two replicas, but did not record their lags. Up to that pause, the longest wait was 0.9 s.
The old build's 6.3 s did not come again in this series, so its cause is still an inference. Nothing was aimed at `tidewell`, and its gain may be the hosts'.

| A shard's longest wait in the new build, ms: half; 90%; the last | First run | Second | Third |
|---|---|---|---|
| From the loss | 361; 732; 1,690 | 200; 640; 1,179 | 635; 873; 1,188 |
| From the return | 408; 486; 853 | 572; 959; 1,381 | 377; 447; 612 |

## Where the time goes

| A message's mean over the second run of each, ms | `38686322` | `ef66f094` | The least |
|---|---|---|---|
| In the generator, at both ends | 4.7 | 4.6 | |
| In the node's socket and mailbox | 5.6 | 3.3 | |
| From the proposal until it is applied ([its parts](5100-between-a-proposal-and-its-commit.md)) | 30.7 | 14.1 | 3.5 |
| The rest: the way to the node and back, and the waits for both writes | 29.7 | 22.7 | 2.6 |
| **In all** | **70.7** | **44.7** | About 6 |

| The median node before the faults, in cores of 4 | `38686322` | `ef66f094` |
|---|---|---|
| Computing: the workers | 0.91 | 0.92 |
| Sending: the tunnel's processes, and the kernel's workers | 1.62 | 1.58 |
| Disk: the log, checkpoints, merges and reclaiming | 0.14 | 0.15 |
| Idle | 0.92 | 0.96 |
| The workers wait for a core | 0.52 | 0.62 |

**Why the last were last.** Before a fault they belong to machines of the load whose host takes their cores, and to nodes with slower processors. At the loss they are one or two slow machines of the load ([5103](5103-where-a-failover-s-time-goes.md)).

## What each change gains

| Change | By itself |
|---|---|
| [Spaced writes](5101-writes-are-spaced-while-packets-queue.md) | A median of 60 to 49 ms, and 8 ms less with its three small changes and longer slots |
| [No leaders beside steal](5102-a-node-with-steal-leads-nothing.md) | A p99 of 123 to 102 ms |
| [Catching up](5000-catching-up-with-what-is-to-spare.md), and [the timeout](5001-the-timeout-comes-back.md) | Only in the simulator and on one machine |
| [Standing back](5032-background-work-stands-back.md), and [kept memory](5031-a-peak-keeps-its-freed-memory.md) | Only on one machine. [Three nodes](5030-the-bad-seconds-of-three-nodes.md) meet their two targets on a calm host, as `38686322` nearly does. |
| [Near nodes](5060-a-client-that-sends-through-a-few-near-nodes.md) | 62 to 45 ms, or 37 with shared connections, and a longer tail. Not kept. |

## What stands in the way

1. **These machines cannot show a p99 of 50 ms under this load.** One bare round trip beside it has a p99 of 34 to 79 ms, and a message needs two. The worst window is 2.5 to 3.3 times that one round trip.
2. **The median is 2.3 times what the loaded network allows,** which is two round trips of 8 ms and a sync of 1. It is 6.5 times what the idle network would. The slots add about 10 ms, and without them the round trips double.
   The tunnel takes 1.6 cores, and halving the packets saved only a tenth of that, so I take most of it to be for bytes. These bodies are random, and do not shrink.
3. **A failover is a timeout of 150 to 280 ms, several round trips, and a backlog** on survivors that have half as much to do again.

An echo of as many packets on the idle machines was started and gave no results, so that limit is still the one of 4020.
