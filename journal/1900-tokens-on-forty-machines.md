# Tokens on forty machines

## The question

On one machine of 32 cores, three nodes hold [2M messages a second](1610-the-closing-measurements.md) at 8.9 µs each. The target is 3M on 40 machines of 4 cores in three zones,
with TLS, at a worst-window p99 of 50 ms. One machine has neither 160 cores nor links, and a killed process keeps its page cache and resets its connections. So it cannot answer this:

1. **Does the rate for each node survive real links and 40 nodes?** The target is 75,000 messages a second for each. A node of six has 4 peers in other zones, and a node of forty has 27,
   with a seventh of the traffic on each link. Its batches shrink accordingly.
2. **When a zone loses its power at that peak,** does any channel stall for over 1 s, and is any acknowledged message lost?
3. **How many bytes cross between zones for each message?**

Six machines come first. They are the smallest cluster in which the zones have more than one node, and give the rate to compare with. Forty follow only for what six leave open.

## What I expect

| For each node, at 75,000 a second | Need | Have |
|---|---|---|
| CPU, at the 12 to 30 µs of lighter loads on one machine | 0.9 to 2.3 cores | 4 |
| Disk, at 604 B | 45 MB/s | Not known |
| Network, at about 650 B each way | 400 Mbit/s | Not known |
| Packets from 300 agents, each with 250 messages a second for this node | Up to 75,000 each way | The same machines' tunnels [were full at about 100,000 in all](088-fewer-packets.md) |

So I expect packets to be the limit. A bare echo of the same packets will show whether that is the machines' limit or the broker's.

## A question that the first runs added

On six machines, one connection each of two agents carried no calls for 30 and 53 s after a zone was lost, while its deliveries went on. I suspect TCP with these machines' packets of 60,000 B.
One machine does not reproduce that without help. So six are borrowed again, with each socket's window recorded, to run the node with and without a limit on its segments.

## The answer

**The target was missed.** Forty machines delivered 3M messages a second, but at a median of 80 ms and a worst-window p99 of 9.5 s. Through a zone's loss and return, messages waited for 30 s and 1.3% of
the sends failed. No run had a wrong answer or lost an acknowledged message. **These machines cannot show a p99 of 50 ms for this traffic,** since a bare echo of as many packets has 319 ms.
But the waits of seconds are also Runnel's own: it leaves leaders on a machine that has lost most of its CPU.

### Method

    runnel bench scenarios/tokens-fleet.toml --servers NODES --tls-ca ca.pem --part I/N --meet NAME --save part-I.json \
        --set cores.generator=1 --set light.tick=2ms --set measure=90s \
        --set 'outside=[{at="35s",for="20s",nodes=[5,6],what="a zone loses power"}]'

Six nodes had `--scale 0.15` and 5 machines for the load. Forty had 30, and lost nodes 28 to 40. All were virtual machines of 4 cores on shared hosts, whose processors may differ by a factor of 2.
Their traffic went through tunnels with a round trip of about 2 ms, which took about one of each machine's own cores. The nodes were plain release builds with TLS and default settings, automatic splits included, and without access tokens.
`history` was 10 s. The zone was cut off and then lost its unsynced writes, so it failed silently. It came back after 19 s. The reports are in [`results/machines/tokens`](../bench/results/machines/tokens).

### Before the cut: the first 33 s

| Nodes | Build | Delivered a second | For each node | p50 | Worst-window p99 | CPU for a message: nodes; their machines | Cores stolen: mean; worst machine |
|---|---|---|---|---|---|---|---|
| 6, run 1 | `f9d16e46` | 451,000 | 75,200 | 30 ms | 350 ms | 15.0; 30.3 µs | 0.38; 1.2 |
| 6, run 2 | `f9d16e46` | 450,000 | 75,000 | 27 ms | 320 ms | 15.3; 31.5 µs | 0.25; 1.0 |
| 6 others, run 3 | `f9d16e46` | 450,000 | 75,000 | 35 ms | 111 ms | 17.2; 34.2 µs | 0.18; 0.5 |
| The same, run 4 | `56464996` | 450,000 | 75,000 | 32 ms | 100 ms | 16.9; 34.4 µs | 0.14; 0.6 |
| 40 | `56464996` | 3,014,000 | 75,400 | 80 ms | **9,503 ms** | 13.8; 32.4 µs | 0.49; **2.5** |

The forty were working off a backlog from their warm-up, and 3,721 of these sends failed later. Their generator was 64 ms late at the p99, and that of the six 5 to 10 ms.
Both sizes were offered the same rate for each node, and I did not look for the highest. So the answer to question 1 is that **the cost of a message does not grow from 6 nodes to 40, and the wait does.**
Their mean machine was busy for 2.45 cores. But two had 2.3 and 2.5 cores stolen, and their workers got 0.4 to 0.5 of a core where the mean was 0.85. Two nodes lead 5% of the shards,
so I take them for the cause of the p99. The waits were not recorded by node.

An earlier run on the forty, without a fault, had four steps of 10 s. No send failed.

| Offered | Delivered | p50 | p99 | Nodes' CPU for a message |
|---|---|---|---|---|
| 750,000 | 751,000 | 28 ms | 166 ms | 29.4 µs |
| 1.5M | 1,493,000 | 43 ms | 578 ms | 18.5 µs |
| 2.25M | 2,238,000 | 57 ms | 465 ms | 14.8 µs |
| 3M | 2,957,000 | 71 ms | 4,260 ms | 13.2 µs |

### The power cut

| Run | Longest wait at the loss | At the return | Failed sends | Acknowledged sends, all delivered and checked |
|---|---|---|---|---|
| 6, run 1 | 950 ms | **5.2 s** | 40,033 | 47.4M |
| 6, run 2 | **53 s**, [from TCP](1901-a-window-smaller-than-a-segment.md). 967 ms on the three other load machines. | **2.2 s** on those | 29,501 | 47.4M |
| 6, run 3 | 647 ms | **2.0 s** | 0 | 47.4M |
| 6, run 4, with the fix for TCP | 987 ms | **3.6 s** | 41,762 | 47.4M |
| 40 | **30 s**, the sends' deadline | Overloaded to the end | 3,591,303 | 312.6M |

A failed send was refused or given up by its own client, and had no effect. On forty, 2.3M were delivered in the worst second and at least 2.6M in all others, at a median of 118 to 185 ms while the zone was away.
Every cluster was whole about 3 s after the zone was started, by the benchmark's test that all replicas vote. Copying the shards took up to 10 s on six.
I did not repeat the run on forty, since it was overloaded before the cut and the remedy was not yet built.

**The return hurts more than the loss.** The zone was away for longer than `history`, so it copies all of its shards. In run 4, one source's threads for such reads took 1.8 of its 4 cores for 2 s, while it sent less than usual.
It went from two workers to one, which got 0.37 of a core. I did not find what those threads did. Three processes at 60,000 a second stalled for only 71 ms, and their profile showed copying and fresh pages.

### Bytes between zones

| For each message of 100 B, from the sockets' counters, with TLS and without packet headers | 6 nodes | 40 nodes |
|---|---|---|
| Between nodes of different zones | 346 to 348 B | 340, 342 B |
| Between nodes of one zone | Under 1 B | Under 1 B |
| From clients; to clients | 188 to 190; 156 B | 193, 194; 158, 159 B |

Two copies of the body are 200 B, and of the channel's name 80. If agents are spread evenly over the same zones, two thirds of their bytes cross too. That makes about 575 B a message, or 1.7 GB/s at 3M.

### The machines' own limits

A program in C echoed writes over as many connections as the load has, for 5 s, with no broker at work, no TLS and no disk. The figures are those of the median load machine, from one run each.
Each load machine sent 43,000 to 48,000 packets a second in the runs above. A delivery takes at least two round trips and a sync.

| Writes a second from each load machine | To 6 machines: p50; p99 | To 40 |
|---|---|---|
| 1,000 of 250 B | 1.6; 11 ms | 2.3; 27 ms |
| 20,000 of 250 B | 2.0; 16 ms | 8.8; 104 ms |
| 45,000, or to forty 43,000, of 500 B | 3.5; 120 ms | 24; 319 ms |
| 2,000 of 60,000 B | 2.5; 33 ms | Not run |

So packets are the limit, and bytes are not. A synced write of 128 KiB at 45 MB/s took 1.4 ms on the median machine of the forty. The worst took 7.5 ms, and reached only 16 MB/s that way.

### What failed, and wrong guesses

- The first run on six ended with a false violation, because the benchmark checked certificates against addresses instead of names. My rehearsal had used only addresses. Its step at 450,000 a second had a p99 of 86 ms.
- I expected smaller batches to make a message cost more on forty. It cost less, presumably because longer waits gather larger ones.
- I expected the generator's tick to decide the packets. From 1 ms to 4 ms, a node's incoming packets fell only from 49,000 a second to 35,000, and the median rose from 25 to 30 ms.
  The worst-window p99 was 481 and 261 ms, with 516 and 0 failed sends, but one machine had 1.8 and 1.4 cores stolen.
