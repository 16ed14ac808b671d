# Where the time goes on forty machines

## The question

[Last time](1900-tokens-on-forty-machines.md), 3M messages a second on forty machines had a p99 of 9.5 s, and 1.3% of the sends failed when a zone was lost. Since then nodes
[hand over when their input waits](3696-a-node-hands-over-when-its-input-waits.md), background work has a budget, and [leaders are placed by load](3900-leaders-are-placed-by-weight.md).
All of that was tried on one machine, where every node has the same processor, the same disk and no network. These need many:

1. Does `tokens-fleet` now hold 3M a second through the loss and return of a zone?
2. Whose are the slowest 1%: those of a few machines, or of all? Waits were not recorded by node.
3. At which rate of packets is a bare echo sound, and would fewer packets shorten the waits? Longer intervals and fewer agents will show that before anything is built.

Six machines had a p99 of 100 to 350 ms at the same rate for each node, and forty 9.5 s. So it takes the forty, with thirty more for the load as before.

## The answer

**Forty machines deliver 3M messages a second, at a median of 79 ms and a worst-window p99 of 1.4 s before any fault. The target of 50 ms is missed.** No run had a violation.
The zone's loss failed no send. After its return 1.38M failed, which is 0.5% of the run. The two halves of the wait have different causes:

- **The median is the machines' packets.** Their tunnels take more CPU than Runnel does, and a bare echo of as many packets has a p99 of 150 to 318 ms.
- **The tail is one or two machines at a time,** whose host takes 1 to 2 of their 4 cores for 5 to 15 s. They keep their shards, and that is Runnel's own fault.

### Method

It is that of 1900, with the release build of `388f9cfb`: 40 nodes and 30 machines for the load, each virtual, with 4 cores on shared hosts. Their processors may differ by a factor of 2.
The generator is this entry's, which records each wait by the node that delivered it. `bench/machines/sample.py` read every machine each second, for 0.06 of a core.

    runnel bench bench/scenarios/tokens-fleet.toml --servers NODES --tls-ca ca.pem --part I/30 --meet NAME --save part.json \
        --set cores.generator=1 --set light.tick=2ms --set read_back.untouched=0 --set measure=90s \
        --set 'outside=[{at="35s",for="20s",nodes=[28,...,40],what="a zone loses power"}]'
    bench/machines/table.py machine-*/ --series --span 0..33 --span 40..53 --phase 34..50 --phase 54..90

Thirteen nodes were cut off at second 35, lost their unsynced writes, and were started again at 55. They then copied all their shards, since `history` is 10 s.
Everything is from one run. Quantiles by node are interpolated in buckets of up to 25%, and leave out failed sends. [`results/machines/fleet`](../bench/results/machines/fleet) has the reports and whole tables.

### The bare echo

Each of up to 30 machines wrote 20 MB a second to the 40, over 10 connections to each, for 5 s a row. One machine had 2 cores stolen throughout. The row for 1,000 a second began before its servers, and is lost.

| Writes a second from each | Round trip: p50 | p99 | p99 of the median host; of the worst |
|---|---|---|---|
| 5,000, from 26 machines | 2.7 ms | 24 ms | 15; 56 ms |
| 10,000, from 28 | 4.6 ms | 61 ms | 34; 162 ms |
| 20,000 | 11 ms | 150 ms | 50; 318 ms |
| 43,000 | 27 ms | 318 ms | 293; 439 ms |
| 10,000, on one connection to each of 10 hosts | 2.7 ms | 21 ms | 15; 82 ms |
| 43,000, on 10 connections to each of 4 hosts | 4.5 ms | 31 ms | 13; 57 ms |

**The echo is sound up to 5,000 writes a second,** if that means that two round trips fit in 50 ms. A machine of the load sends 34,000. The last rows show that the tunnels pay for each pair of machines, more than for each packet.

### The table

| Before the fault, seconds 0 to 33 | Measured | The least that this hardware could need | How that is counted |
|---|---|---|---|
| Typical message | 79 ms | 7 ms | Two round trips of the sound echo, and one sync of 1.8 ms |
| The same, with as many packets as Runnel sends | 79 ms | 24 to 56 ms | The same, with the echo at 20,000 and 43,000 |
| Slowest 1% | 889 ms, and 1,434 in the worst window | 24 ms; with as many packets, 150 to 318 | The p99 of just one round trip |
| A node's CPU for a message, over the whole run | 13.3 µs, and its machine's 32 | 3.7 µs | The [bare prototype](../bench/compare/README.md) on one machine. Each message may have 53 µs. |

The median leader took 42 ms from reading a send to pushing it, of which a sync is 1.8. The other 37 ms are the way in and out.

| Phase | Half had finished | 90% | The last | Failed sends |
|---|---|---|---|---|
| The loss: each shard's longest wait, of 160 | 0.88 s | 1.74 s | 2.32 s | 0 |
| The zone is away, seconds 40 to 53 | p50 109 ms | | p99 574 ms | 0 |
| The return: a node serves, from the end of the cut | 2 s | 2 s | 3 s | |
| Its shards have been copied | 9 s | 14 s | 19 s | |
| It leads its shards again. Some had not finished when the run ended. | 25 s | 35 s | 36 s or more | |
| Each shard's longest wait meanwhile | 1.07 s | 4.5 s | 12.6 s | 1,379,543 |

| Cores, of 4, before the fault | The median node | The 90th percentile | Node 16, which had a third of the slowest 1% | The median machine of the load |
|---|---|---|---|---|
| Computing: the workers, with their system calls | 0.95 | 0.99 | 0.75 | 0.90 |
| Sending: the tunnel's two processes | 1.23 | 1.29 | 0.82 | 1.18 |
| The kernel's workers, for the network and the disk | 0.31 | 0.33 | 0.23 | 0.14 |
| Disk: the log, checkpoints, merges and reclaiming | 0.17 | 0.21 | 0.22 | |
| Idle while the disk works | 0.19 | 0.23 | 0.13 | |
| Idle | 0.87 | 1.00 | 0.57 | 1.51 |
| Stolen | 0.14 | 0.36 | **1.32** | 0.11 |
| The workers wait for a core | 0.54 | 0.60 | 0.60 | 0.04 |
| Share of the time in which a sync is under way | 69% | 73% | 79% | |
| Share for which the workers are paused for a control step | 5% | 6% | 10% | |
| Packets with data a second, in and out: clients; nodes | 48,500; 6,800 | 52,300; 8,000 | 8,500; 5,700 | 63,800 |

So the machines mostly send, and messages mostly wait between them, in TCP or in the tunnels. Seven of eight packets are clients'.

### Why the last were last

| When | Node | Its share of the slowest 1% | Why |
|---|---|---|---|
| Before the fault | 16 | 34% | A slower machine, with up to 2.2 cores stolen from second 2 on. It handed over at second 12, got its shards back at 25, and was slow again. |
| | 30 | 24% | The same, from second 12 to 28. It never found itself slow. |
| | 17 and 29 | 36% | Waiting for others: they were healthy, and delivered the backlogs that they had taken over. |
| After the return | 1 | 69% | A slower machine with more work. It had 7 shards and 2 cores stolen for 10 s, and **attempted no handover.** |

While node 1's commits took 1.0 to 1.6 s, its input waited for only 6 to 15 ms. So the queue lay on its links, where [the rule](3696-a-node-hands-over-when-its-input-waits.md) does not look.
[4021](4021-bbr-starved-the-links-between-nodes.md) finds it in the sockets.

### Would fewer packets help?

These are one run each of 20 s without a fault, on the same machines, with a quicker build without link-time optimisation. The nodes' intervals were set by two lines that were not committed.

| | A node's packets with clients, a second | p50 | p99 | The median node's p99 | The median load machine's |
|---|---|---|---|---|---|
| Plain | 42,600 | 106 ms | 400 ms | 287 ms | 383 ms |
| A worker's steps 3 ms apart | 42,900 | 103 ms | 436 ms | 260 ms | 391 ms |
| Also clients served every 12 ms, and writing every 10 | 31,600 | 76 ms | 298 ms | 288 ms | 170 ms |
| 60 even agents in place of 300, writing every 4 ms | 21,600 | 47 ms | 374 ms | 134 ms | 347 ms |
| A quarter of the messages | 27,200 | 33 ms | 203 ms | 128 ms | 149 ms |

The figures are of the first 15 s. In the third row, one machine of the load with 2 cores stolen had 97% of the slowest 1%. In the fourth and fifth, one node with 1.2 and 1.9 stolen had 62 and 75%.
**Even a quarter of the load misses 50 ms on every node.** I had guessed that links between nodes send many small packets, which the second row would have gathered. They send few.
