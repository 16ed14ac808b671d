# The first long run on 40 machines, and a floor for the election timeout

## The run

`tidewell-long` ran at `a2025c8` (before a rebase) on 40 virtual machines of 2 cores in three zones, with 15 more for the load. Messages had their full size, and `idle` and `history` were one hour.

**The run did not go as planned, and must be repeated.** The provider took back 13 of the brokers' machines and 5 of the load's, the first after 36 minutes. The planned kill was therefore left out.
After about 68 minutes, 16 shards lost two of their three disks together, and an operator salvaged them 9 minutes later. Two more shards had lost their majority at the end, and each
part of the load reported about 3,000 violations, which matches its share of those shards' channels. The examples that it kept were all calls that got no answer. The progress lines showed no violation until minute 55, when they were last read.

The waits are those of five of the 15 parts, in windows of 10 s that do not overlap.

| Minutes | What happened | p50 | Worst-window p99 |
|---|---|---|---|
| 0 to 5 | | 4.8 ms | 31 ms |
| 15 to 20 | | 6.4 ms | 87 ms |
| 30 to 35 | | 9.1 ms | 162 ms |
| 35 to 40 | Two machines of one zone vanished. The longest wait was 569 ms, and no send failed. | 12.2 ms | 94 ms |
| 45 to 55 | Both were replaced, and their replicas were rebuilt. | 13.2 and 11.5 ms | 266 ms |
| 80 to 100 | At most 34 nodes were left, and they were rebuilding replicas. | 15 to 19 ms | 186 ms |

- **The waits grew before any machine was lost, and we do not know why.** A node's process used 0.36 to 0.38 cores throughout. The time that the hosts stole from each machine doubled in that half hour, and the tunnels keep the machines nearly full, so the hosts may be the cause.
- **Memory levelled off** at about 250 MiB a node within half an hour.
- **Reclaiming began after 75 minutes,** as 1.25 times `history` implies. The one log that we watched then stayed at 15.5 GiB for five minutes. Later the survivors took over the lost nodes' replicas, so this run cannot show whether disks and indexes level off.
- **Rebuilding is slow under load.** After ten minutes, the two replaced nodes had rebuilt 5 and 7 of their 13 replicas.

## Healthy leaders were taken for dead

In the first 36 minutes, followers gave up a healthy leader at seven different moments, and at four or more of those, two followers did. The target is one node an hour. The longest waits in that time were about 1 s.

We had expected stalled hosts. A process that only slept on each machine overslept by 175 ms at most, and not at those moments. We did see TCP retransmission timeouts, which take
at least 200 ms, and engines that waited over 100 ms for a core. Either one, added to a heartbeat's 100 ms, comes close to the timeout of 280 ms. Each time the timeout was at its minimum, because the node had been punctual for
the 20 s that its peers remember.

| Option | Why not, or why |
|---|---|
| A longer minimum | Every cluster would miss the 400 ms target for a pause, including quiet ones. |
| A longer memory of late heartbeats | One slow iteration during a preload or a catch-up would slow detection for long, and each node would have to learn separately. |
| **A floor after a mistaken election** (`09fab60`) | When a leader that was given up is heard again within 800 ms, the whole cluster allows twice that silence for an hour. A quiet cluster never pays for it. |

Only the last option was built. Its price is that a real pause then takes 560 to 800 ms to detect. The simulator shows that the floor spreads and runs out. **It has not been measured on separate machines.**
