# Why sends failed on forty machines

**Problem.** [Forty machines](4021-bbr-starved-the-links-between-nodes.md) failed up to 1.3M sends of 270M, and nobody knew who refused them.

## The trace

The load's own reports count how each call ended. In the three runs of 4021's series 4, with the warm-up, 1,375,622, 10,212 and 188,803 sends failed. **Every one was "refused by the client".** No node's refusal ended a send, and no deadline did.

That is the last step of [pushing back](1720-pushing-back.md): a client whose unanswered calls have set five records while nodes say `slow_down` refuses sends to channels that are 400 ms behind. Two things led there.

1. **The client kept one account for all nodes.** Its records were forgotten only after 2 s in which no node at all had complained, which is rare among forty.
   So the records of one node's bad second, of a failover and of another node's bad second added up, and any channel that then fell 400 ms behind was refused. I found this by reading, and a unit test now plays it.
2. **A node that really could not keep up kept its shards.** One with 2.4 cores stolen took 66,000 of its 75,000 sends a second for over 30 s. Its input waited 47 ms.
   Each of its workers ran for 0.37 of the time, and the [rule for handovers](3696-a-node-hands-over-when-its-input-waits.md) asks for under a third. The other slow nodes whose input waited 20 ms had 0.40 to 0.49.

## What changed

| Change | Why so, and not otherwise |
|---|---|
| A client judges each node's overload by itself. | It still counts its unanswered calls to all nodes. By node, a sender that bounds them would set records as they gather at the slowest. |
| A busy node whose input waits 20 ms, and three times its peers', while its workers run for under two thirds of the time, gives up **one shard every 0.75 s** until the wait ends. | Raising the old rule's third would give everything away, which thrashed in 3696 and tripled successors' loads in 4021. Three nodes are left out, since I could not measure their overload again. |
| No shard goes to a node whose input waits 20 ms, for relief or for balance. | A node that hardly runs, has a bad disk or is drained still hands over to anyone. |
| A leader whose input waits 8 ms, and three times a returned node's, does not wait for that one to settle. | This is the trial of `1a0ac06b`, with the limits of the other rules. Calm leaders still wait, since nobody suffers from that. |
| New clusters with three zones of three or more nodes shift every other shard's replicas to the neighbouring nodes. | See below. |

### How far to scatter

The planner moves replicas when a node has over eight peers, and a replacement briefly adds one. These are all sizes from 9 to 59, with one to eight shards a node:

| Shift | Peers at forty nodes | Different pairs of leader and successor, of 160 | Most peers at any size | Replacements that moved more than they had to, of 5,160 |
|---|---|---|---|---|
| None, as before | 2 to 4 | 93 | 4 | 0 |
| A node's width, which I built first | 4 to 7 | 146 | 9 | 79 |
| Half of that | 4 to 6 | 152 | 7 | 0 |
| **The widest that leaves at most six peers** | 4 to 6 | 148 | 6 | 0 |

Bytes between nodes stay the same, and are spread over 1.7 times as many links. Links had an eighth of the packets.
The price is that two dead nodes in different zones share a shard, which then stops, 1.7 times as often. Fewer shards stop each time. A zone's loss is no different.
Clusters that exist, grow, or have other numbers of zones keep their placement.

The simulator's `relief` scripts cross the new handover with eight kinds of fault on either side. Its random seeds are not busy enough to reach the rule.

## The question for many machines

One machine has no real steal, no tunnels, and too few cores for forty busy nodes. So, alternately with `388f9cfb` and as often as fits:

1. Do these changes end the failed sends at 3M a second through a zone's loss and return, and what becomes of the tail?
2. Does packing still fail more sends than `--no-packing`?

## On one machine first

Four nodes with one worker each took 540,000 messages a second for 16 s, and one was frozen for 55% of every 40 ms for 12 s. The machine had a load of about 140, and 0.08 cores were stolen. It is one run each.
Before, 554,120 sends failed, all refused by the client, and the node gave everything away by the old rule. With the changes it took the new rule, and 266,127 failed. The generator lagged by up to a second in the first run, so this shows the path and not the gain.
At 240,000 a second the node hardly ran, both builds took the old rule, and none failed. Nine nodes at 600,000 only starved the generator.

## The table

**The new build failed 0, 881 and 4,786 sends of 225M, where `388f9cfb` failed 460,407 and 1,210,854. The p99 of a whole run is 0.6 to 0.7 s against 11 and 16 s. Both targets are still missed.** No run had a violation.

The method is that of [4020](4020-where-the-time-goes-on-forty-machines.md), with 75 s measured, and the zone cut off from second 20 or 21 to 39 or 40. Both builds are full release builds. The new one is `5a2b4e98` with the changes above, and so has [packing that yields](4139-packing-yields.md).
The columns are in the order of the runs, on the same machines, whose processors may differ by a factor of 2. Quantiles leave out failed sends, and are interpolated in buckets of up to 25%.

- The load is the new build's in all runs, so `388f9cfb` has the clients' fix too. That fix alone therefore does not end the failures.
- **These machines were worse than those of 4021,** with 0.5 to 0.7 cores stolen from the mean node against 0.4 to 0.5. `388f9cfb` failed 699 sends there.
- The changes were measured only together, and with Reno, rows and the other work since `388f9cfb`. There was time for only two runs of the old build.

| | The least | New | `388f9cfb` | New, `--no-packing` | `388f9cfb` | New |
|---|---|---|---|---|---|---|
| Before the fault: the typical message | 7 ms | 75 ms | 80 ms | 70 ms | 91 ms | 76 ms |
| Its p99; in the worst window | 24 ms | 384; 457 ms | 20; 22 s | 496; 573 ms | 1.3; 1.5 s | 775; 1,025 ms |
| The zone is away: p50; worst window | | 89; 655 ms | 122 ms; 11 s | 94; 976 ms | 140 ms; 17 s | 76; 495 ms |
| After its return | | 79; 509 ms | 123 ms; 2.4 s | 82; 693 ms | 156 ms; 16 s | 79; 734 ms |
| The worst window of all, with the loss and the failed sends | | 1.6 s | 26 s | 1.0 s | Infinite | 1.5 s |
| **Failed sends** | 0 | **0** | 460,407 | 4,786 | 1,210,854 | 881 |
| A shard's longest wait at the loss, in s: half; 90%; last | | 0.6; 2.2; 6.7 | 1.0; 7.3; 26 | 0.7; 1.7; 3.1 | 1.7; 7.1; 25 | 1.6; 2.4; 4.6 |
| After the return | | 0.7; 1.4; 2.0 | 1.3; 5.0; 9.3 | 0.8; 1.4; 4.1 | 1.6; 16; 33 | 1.1; 1.9; 3.5 |
| A returned node leads as many shards as at the end, in s | | 26; 33; 33 | 30; 36; 36 | 19; 35; 36 | 4; 26; 27 | 22; 32; 36 |
| Handovers | | 231 | 77 | 184 | 86 | 207 |
| The most leaders on a node, on average, while the zone is away; afterwards | 6; 4 | 8.0; 8.3 | 10.4; 6.6 | 7.0; 7.4 | 8.0; 9.7 | 8.5; 7.9 |
| Before the fault: cores stolen from the mean node; from the worst | | 0.66; 2.3 | 0.49; 2.4 | 0.58; 2.6 | 0.58; 2.2 | 0.65; 2.4 |
| The highest share of the slowest 1%: of a node; of a machine of the load | 2.5; 3.3% | 13; 23% | 90; 4% | 10; 33% | 25; 6% | 7; 85% |

The least times are those of 4020: two round trips of a sound echo and a sync, and the p99 of one round trip. With as many packets as Runnel sends, that echo gave 24 to 56 ms and 150 to 318.
The row of returned nodes counts from second 39, and the runs end 36 s later. So 36 means "not finished", and the 4 is of nodes that had got few or none back by the end.

| The median node before the fault, in cores of 4 | `388f9cfb`, second run | New, last run |
|---|---|---|
| Computing: the workers | 0.87 | 0.85 |
| Sending: the tunnel's two processes; the kernel's workers | 1.26; 0.30 | 1.22; 0.29 |
| Disk: the log, checkpoints and reclaiming; idle while the disk works | 0.13; 0.13 | 0.13; 0.14 |
| Idle; stolen | 0.82; 0.45 | 0.81; 0.43 |
| The workers wait for a core | 0.56 | 0.54 |
| A sync; from reading a send to pushing it | 2.4; 59 ms | 1.8; 38 ms |
| Packets with data a second: to nodes; to clients | 3,400; 18,200 | 3,700; 20,600 |

**Why the last were last.** No node owns the tail any more. Before the fault, its largest owner is a machine of the load with over 2 cores stolen in all three new runs, which no broker can mend.
Nodes with 2.3 and 2.6 cores stolen led 0.6 and 0.3 shards on average. The failed sends were again all refused by the client. They came 4 to 17 s after the return, while one surviving node had a p99 of 1.5 or 3 s.

**Packing** no longer matters here: runs with it failed fewer sends than the one without. It saved only 1 to 4% of the bytes between zones, since these bodies are random and these nodes' input waits over 4 ms.
**Reno stays.** The suspicion that it moves the backlog to where sends are refused fits the trace, but the relief needs the backlog just there, at the input. It was not run without Reno again.

[`results/machines/fleet`](../bench/results/machines/fleet) has the reports and whole tables, as `relief-*`. The first two runs' tables sum a node's threads in one row.

## What stands in the way

1. **The machines.** The tunnels take more CPU than Runnel, and a slow machine of the load now sets the p99. The median is ten times the least, and needs fewer packets from clients.
2. **A returned node still needs 19 to 36 s to lead everything again.** The earlier handback serves only leaders that are in trouble, and I can't show that it shortened this. The copies went on for about 20 s, and a shard can't go back before its own.
3. **While a zone is away, a shard has one other voter.** If that is strained too, nothing can move. The last shard waited 3 to 7 s at the loss.
4. **The relief is restless.** Nodes became reluctant 39 to 54 times a run, with two to three times the handovers, at each of which a shard pauses.
   A successor's wait rises only after it has taken a shard, so some still reached twice the usual leaders. A rule that counted a successor's leaders, or higher limits, was not tried.
