# BBR starved the links between nodes

**Problem.** On [forty machines](4020-where-the-time-goes-on-forty-machines.md), one or a few at a time lose half of their cores to their host, and they own the slowest 1%.
Their input waited for only 6 to 35 ms while their commits took over a second.

**Choice.** Links between nodes use Reno where the system would use BBR. A rule that moved such a node's leaders was built, measured and taken back.

## The questions for many machines

A simulated delay shows that a rule works, but not whether real steal can be told from this network's noise, nor whether a handover costs less than it saves. So forty were borrowed again for each of these:

1. Does it help to hand over when TCP's round trips show a queue, to serve clients less often then, or to keep a second worker?
2. Is the queue in the sockets, does Reno empty it, and do heartbeats show it?
3. What do Reno and the handover give through a zone's loss and return, beside `388f9cfb` on the same machines?
4. What does Reno give there without the handover?

Each series had other machines, whose processors may differ by a factor of 2. **Every row is one run, and the host's steal changed more between runs than some trials did.** Compare only within a series.
Builds other than `388f9cfb` had no link-time optimisation. Quantiles leave out failed sends. No run had a violation.

## A wrong guess: the queue is in the tunnel

I first read TCP's own round trips. They stayed at 14 to 64 ms on nodes whose commits took 0.5 to 1.1 s, so that rule hardly ever fired.

| Series 1: 30 s, with 0.64 to 0.68 cores stolen from the mean node | p50 | Worst-window p99 | Failed sends |
|---|---|---|---|
| Plain | 107 ms | 4.2 s | 52,118 |
| Hand over by TCP's round trips | 110 ms | 4.2 s | 602,536 |
| Also keep a second worker while cores are idle | 106 ms | 3.0 s | 205,780 |
| Also serve clients only once in 60% of the queue's length | 99 ms | 2.2 s | 199,408 |
| Also have the agents write every 10 ms, and not every 2 | 79 ms | 5.1 s | 220,498 |

None is kept. The second worker deserves another look: a node that waits for cores falls back to one worker, and its input then waited for 20 to 39 ms, against 8 to 26 with two under like steal.

## The cause

A cluster of forty is founded in groups of three, so a node sends all of its entries over about **two connections,** at 12 MB a second each. These machines' TCP is BBR, which sizes its window by the least round trip.
That was 1.2 ms, and the usual one 14. These are readings of ten nodes' busy links in series 2:

| | BBR, 71 readings | Reno, 80 |
|---|---|---|
| Window, in segments: median; highest | 46; 116 | 307; 784 |
| Unsent bytes in the socket: 90th percentile; highest | 913,000; 3,400,000 | 0; 0 |

| Series 2: 24 s, in this order | Mean steal | The worst node's mean commit | p50 | Worst-window p99 | Failed sends |
|---|---|---|---|---|---|
| BBR | 0.61 | 995 ms | 120 ms | 4.7 s | 1,842,623 |
| Reno on all of the nodes' sockets | 0.69 | 268 ms | 104 ms | 2.0 s | 2,429,107 |
| Reno on the agents' too | 0.53 | 270 ms | 92 ms | 1.6 s | 447,819 |
| BBR, and hand over by heartbeats | 0.59 | 326 ms | 106 ms | 1.3 s | 1,369,870 |
| Reno everywhere, the handover, and a second worker kept | 0.60 | 243 ms | 98 ms | 1.5 s | 856,792 |
| The same with `--no-packing` | 0.44 | 90 ms | 78 ms | 1.6 s | 0 |
| BBR alone with `--no-packing` | 0.43 | 610 ms | 80 ms | 1.4 s | 70,224 |

Reno ends the queue in the sockets, and shortens the worst commits. **It does not end the failed sends.** A node with 2.4 cores stolen is then simply short of CPU, and its input waits for the whole 50 ms.
Reno is the one algorithm that every process may choose. Any other choice of the system is left alone, and so are clients' connections, which may cross lossy paths. I did not measure Reno against BBR on a long or lossy link.

## The handover that lost

A busy node handed over if its heartbeats to most peers took 100 ms longer than their least, three times as much as those peers' did, for 0.3 s, while no worker ran for three quarters of the time.
It also had to allow for its own queue when it judged its followers. Otherwise none seems to keep up, which I take for the reason why node 1 of 4020 attempted nothing. The simulator crossed it with seven kinds of fault.

| Series 3: 90 s, with the zone's loss and return | `388f9cfb` | Reno and the handover, `--no-packing` | The same with packing |
|---|---|---|---|
| Cores stolen from all nodes | 9.4 | 11.2 | 14.5 |
| Before the fault: p50; worst-window p99 | 45; 1,230 ms | 47; 408 ms | 54; 636 ms |
| While the zone is away | 57; 386 ms | 56; 764 ms | 76; 771 ms |
| After its return | 58; 934 ms | 56; 745 ms | 78; 1,087 ms |
| Failed sends | 87,318 | 42,384 | **3,142,968** |
| The most leaders on a node while the zone is away | 7 | 7 | **12** |
| The median node's workers before the fault, in cores | 0.78 | 0.87 | 0.98 |

It shortened the tail without a fault. But a node's leaders can go only to its two peers, which then carry half as much again. If two of a group are slow or gone, the third carries three times its load.
Healthy successors with 8 to 12 leaders were among the slowest nodes in series 2 and 3. A rule that can do that should not be the default, so it is taken back.
The last column also had the most steal and the cost of packing, and I can't say how much is whose.

## The table afterwards

Series 4 ran `1260ab8e`, give or take the commits of two minutes. It has Reno, and also rows and packing, which `388f9cfb` lacks. The least times are those of 4020: 7 ms, and a p99 of 24.

| Series 4: 90 s | New, run first | `388f9cfb` | New with `--no-packing` |
|---|---|---|---|
| Before the fault: p50; p99; worst window | 59; 1,153; 1,870 ms | 60; 906; 2,268 ms | 58; 557; 691 ms |
| The zone is away: p50; worst window | 70; 1,605 ms | 73; 1,157 ms | 60; 261 ms |
| After its return | 79; 930 ms | 72; 2,856 ms | 59; 1,143 ms |
| **Failed sends** | **1,267,647** | 699 | **188,615** |
| A shard's longest wait at the loss: half; 90%; last | 0.63; 2.9; 6.4 s | 0.63; 1.6; 3.3 s | 0.45; 1.6; 3.0 s |
| After the return | 0.77; 2.4; 11.3 s | 1.03; 1.3; 9.9 s | 1.08; 3.1; 7.5 s |
| A node that was away leads its shards again | 21; 29; 36 s | 21; 28; 28 s | 22; 32; 36 s |
| The median node before the fault, in cores: workers; tunnel; idle; stolen | 0.98; 1.15; 0.91; 0.25 | 0.80; 1.18; 0.93; 0.30 | 0.85; 1.17; 0.89; 0.30 |
| Its workers wait for a core; its commit takes | 0.59; 28 ms | 0.53; 32 ms | 0.55; 27 ms |
| The node with most of the slowest 1% then: its share; its stolen cores | 97%; 2.4 | 60%; 1.3 | 36%; 1.8 |
| Nodes' CPU for a message; bytes between zones | 13.6 µs; 313 B | 11.6 µs | 12.2 µs; 394 B |

**This is not a clear gain. Without packing the tail is shorter, but both new runs failed more sends.** The old build's quantiles include waits that the new one's clients gave up, which flatters the new.
I suspect that Reno moves a slow node's backlog from its sockets to its input, where the node asks clients to slow down and they refuse sends. That is not traced, and the slowest machines were slower in the new runs.
Packing took 0.11 and 0.13 cores of the workers in series 3 and 4, and its run failed far more sends in both. So the handover may have had less of the blame in series 3 than I gave it.

## What stands in the way

1. **The machines.** Even a bare echo of this many packets has a p99 of 150 to 318 ms, and it is sound only at a seventh of them. Each series had nodes with over 2 of 4 cores stolen.
2. **Groups of three.** Few peers keep idle nodes cheap, but a slow node can't be relieved without overloading its group. With eight peers, each would take an eighth. Try the handover again after that.
3. **A returning node leads nothing until it has caught up with all of its shards.** That took 18 to 36 s, in which one had 2 to 3 idle cores while the survivors failed sends. The trial of an earlier handback was never run.
4. **Clients' packets,** which are seven of eight. Writing every 10 ms took a quarter off the median in two series, and `flush_interval` does that today.
   Gateways were not built. A fifth of the connections, without a gateway's two further crossings, took the median from 106 to 47 ms, and left the tail with the slow machine.

The trials are in the commits from `2458992a` to `aadf7972`. `1a0ac06b` has the gathering, the second worker and the earlier handback.
