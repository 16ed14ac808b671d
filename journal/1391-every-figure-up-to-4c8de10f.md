# Every figure up to `4c8de10f`

`docs/performance.md` had become a diary of thirty commits, in which a reader could not find today's figure. It now has only the latest run of each
scenario. This is the page as it was, with the earlier runs, the comparisons between commits, the plots and what was learnt from them.

```sh
cargo run --release -- bench scenarios/tidewell.toml --json    # or any other scenario
compare/run                                                    # Redis, NATS and a bare relay
scripts/plot                                                   # draws the plots here from results/
```

Every message is synced on 2 of 3 nodes before it is delivered, and is then committed. Every answer is checked, and no run on this
page broke a promise. Waits run from a send's scheduled time. [Benchmarks](../docs/reference/benchmarks.md) defines each figure.

**"Resident for a channel replica" understates what a channel in use costs.** That figure, and its target of 256 B, divide the nodes' memory by all live
channels, although 1.44M of the 2.64M are idle and not in memory. Divided by the records that are in memory, `dense` uses about 580 B for each.
The 40 nodes of `tidewell` use about 1,000 B for each replica even when the idle channels are counted.

All scenarios use the one default configuration. Figures are of commit `e4e7b08` and of one run, unless they say otherwise; later
commits mend rare faults, and have been measured only where named. Most runs read back a twentieth of the untouched channels, which comes after the
measured time. The machines are virtual, and but for [one section](#on-separate-machines) and `dormant` all nodes share one, and its disk:

| | |
|---|---|
| **Xeon** | 32 cores. Builds sometimes ran beside the benchmark. |
| **EPYC** | 32 cores, running nothing else, on a host that sometimes took cores away |
| **Small** | 8 EPYC cores |

## The latest figures

```sh
runnel bench scenarios/tidewell.toml --set measure=45s --json
```

These runs are from EPYC, and are the only ones from after the fixes of the known bugs. [Journal 440](440-what-the-fixes-cost.md) sets them beside runs from before, which vary as widely.

| | Target | `f5349e2` or `fd3bc17` |
|---|---|---|
| `tidewell` p50 | 5 ms | **5.9, 5.6**, 4.5 ms |
| `tidewell` worst-window p99 | 12 ms | **16.9, 16.2**, 10.4 ms |
| `tidewell` CPU for a message | | 283, 285, 291 µs |
| `dense` p50 | 2.5 ms | **2.8, 4.8, 3.2 ms** |
| `dense` worst-window p99 | 8 ms | **10.0, 50.2, 10.9 ms** |
| `dense` CPU for a message | | 94, 96, 95 µs |
| `dense-failover`: the slowest delivery after a kill | 250 ms | 165, 136, 140 ms |

### Before those fixes

The engine, the log and the failure timers have changed since the rest of this page was measured. These runs are from EPYC. The first six rows are of `4b345a7`,
which ran alternately with `04d0cee`. The new generator's finer timer accounts for up to 0.8 ms of each gain. The other rows have one run each of a nearby commit, unless they show more.

| | Target | `04d0cee` | `4b345a7` |
|---|---|---|---|
| `tidewell` p50 | 5 ms | 9.3, 8.4, 8.4 ms | 4.3, 4.6, 4.2 ms |
| `tidewell` worst-window p99 | 12 ms | 17.8, 14.1, 13.8 ms | 10.2, 11.1, 8.5 ms |
| `tidewell` CPU for a message | | 206, 192, 190 µs | 285, 283, 285 µs |
| `dense` p50 | 2.5 ms | 10.0, 9.2, 8.8 ms | **2.8, 2.8, 2.9 ms** |
| `dense` worst-window p99 | 8 ms | 22.4, 17.7, 24.7 ms | **13.8, 23.3, 11.9 ms** |
| `dense` CPU for a message | | 88, 78, 74 µs | 95, 95, 95 µs |
| `tidewell-failover`, two runs of `7f70b17`: longest stall for a kill | 150 ms | | 95, 68 ms |
| `tidewell-failover`: a pause | 400 ms | | 354, 317 ms |
| `tidewell-failover`: a cut | 400 ms | | 358, 328 ms |
| `dense-failover`: a kill | 250 ms | 807, 1,171, 610 ms | 134 ms; in shortened runs **557** and 124 ms |
| `dense-failover`: a pause | 500 ms | 1,655, 1,540, 1,540 ms | 412 ms |
| `dense-failover`: a cut | 500 ms | 1,532, 1,475, 1,491 ms | **750 ms** |
| `rolling`: longest stall | 100 ms | | **172 ms** |
| `surge`, 30 s: worst-window p99; all resumed | 25 ms; 3 s | | 20.5 ms; 2.6 s |
| `light`, 30 s: brokers' cores; p50 | 3.5; 2.5 ms | | **4.7**; 1.4 ms |
| `frugal`: worst-window p99 | 25 ms | | **61 ms** at `7f70b17`, and **1,982 ms** just before it |
| `streaming`: worst-window p99 | 15 ms | | **86, 82 ms** |

Figures in bold miss their targets. The journal explains [the tails](196-the-index-is-synced-in-pieces.md) and [the stalls](197-handing-a-shard-back.md).
[A run of 100 minutes on 40 machines](198-the-long-run.md) is not among these figures. It lost so many machines that shards lost their majorities,
and its read-back failed.

### Turns

```sh
clients/python/benchmark-turns target/release/runnel
```

This is one run on EPYC, shortly before `7f70b17`, with 2,000 answers in progress at 20 tokens a second each. It had no violation.

| | Bare channels | Turns |
|---|---|---|
| Time to the first token: p50; p99 | 18; 38 ms | 99; 184 ms |
| Time between tokens, which are due every 50 ms: p50; p99 | 50; 62 ms | 50; 75 ms |
| Longest time from a stop to the handler's cancellation (target 100 ms) | | 31 ms |
| Longest takeover after a kill (target 1 s) | | 757 ms |
| Longest takeover after a freeze (target 5 s) | | 4,229 ms |

## Tidewell's peak

60,000 messages a second over 2.64M channels, 300 agent servers, 40 nodes on 22 cores, 120 s. The
[baseline](007-the-baseline.md) and the present broker ran alternately on EPYC, under the same generator.

| | Target | Baseline `7823686` | **Now**, EPYC | Now, Xeon |
|---|---|---|---|---|
| Worst-window p99 | 25 ms | 498, 1,483, 152 ms | **28.3**, 20.5, 14.0 ms | 14.7 ms |
| p50 | | 4.9, 7.3, 5.1 ms | 9.9, 9.6, 8.1 ms | 7.5 ms |
| Resume p99 | 50 ms | 154, 309, 60.2 ms | 24.4, 19.3, 15.0 ms | 14.7 ms |
| Broker CPU for a message | 200 µs | 278, 258, 266 µs | 196, 194, 191 µs | 176 µs |
| Elections | 0 | 0, 135, 0 | 0, 0, 0 | 0 |
| Cores that the host took | | 0.6, 2.5, 1.7 | 2.3, 1.7, 0.0 | 0.0 |

One run of four missed the target for p99. The median was worse than the baseline's: that was the price of
[gathering work](064-gathering.md) and of [not writing files ahead](060-the-logs-files.md), which have both been undone since. A lone message on a quiet
cluster takes about 2 ms, of which one is the generator's timer.

### Since members, pools and security

```sh
runnel bench scenarios/tidewell.toml --set measure=45s --set read_back.untouched=0.01 --set read_back.replayed=0.01 --json
```

The two commits ran alternately on EPYC, each with its own generator and defaults, and without TLS. The figures are in
[`results/tidewell-commits.json`](../bench/results/tidewell-commits.json).

| | Target | Before, `ad085bd` | After, `949a11a` |
|---|---|---|---|
| Worst-window p99 | 25 ms | 23.6, 13.1, 13.0 ms | 13.4, 13.8, 12.9 ms |
| p50 | | 11.3, 8.0, 7.8 ms | 8.2, 8.5, 8.0 ms |
| Resume p99 | 50 ms | 23.6, 14.5, 14.5 ms | 14.9, 15.2, 14.5 ms |
| Broker CPU for a message | 200 µs | **203**, 184, 181 µs | 189, 191, 187 µs |
| Elections | 0 | 0, 0, 0 | 0, 0, 0 |
| Cores that the host took | | 3.8, 0.0, 0.0 | 0.0, 0.0, 0.0 |

The host disturbed the first run. Against the other two, the waits are within 1 ms, and a message takes about 3% more CPU.

With streams, at `8ff626a`, one run of 60 s on Xeon had a worst-window p99 of 15.9 ms, a p50 of 7.6 ms, a resume p99 of 15.2 ms, 175 µs for a message, and no election.

## Through a failure

`tidewell-failover`, on Xeon. No send failed.

| | Target | Reached |
|---|---|---|
| Longest stall, node killed | 500 ms | 354 ms |
| Node paused for 10 s | 1,500 ms | 1,073 ms |
| Node cut off for 10 s | 1,500 ms | 1,122 ms |
| Bystanders' worst-window p99, catching up included | 50 ms | 16.1 ms |

![Latency through a kill, a pause and a cut](../docs/plots/failover.svg)

In `dense`, where a node has 400,000 holds to give up, a kill and restart stalls some channels for 807 to 934 ms. A node that loses
power sends no reset, and so counts as silent: about 1 s.

With one of three separate machines held to 40 disk operations a second, at 10,600 messages a second (`fe29e0a`), the node gave up all
its shards. Each second's p99 stayed at 16 to 33 ms, but for two seconds of about 400 ms as it did.

## While the cluster changes

Tidewell's peak on EPYC, with 120 shards. No send failed in any run. Bold is a miss, or worse than we would like. The figures are in
[`results/membership.json`](../bench/results/membership.json).

| Scenario | | Target | Reached |
|---|---|---|---|
| `rolling`: 9 nodes in turn (`239f69b`, three seeds) | Longest stall, taking shards back included | 200 ms | 121, 81, 79 ms |
| | Worst-window p99 | | 26.8, 14.7, 14.5 ms |
| `zone`: 3 of 9 nodes (`d9dfca8`) | Longest stall, killed | as one node, 354 ms | 367 ms |
| | Cut off | as one node, 1,122 ms | 1,188 ms |

Each node of the rolling restart took 11 to 12 s, of which it was down for 4. [Before it was tuned](098-stopping-without-a-stall.md) the stall was 371 ms.

| | Stored on a node | At rest after | Replicas moved, and the least | Worst-window p99 | Longest stall | Cores the host took |
|---|---|---|---|---|---|---|
| `grow`, 3 to 12 (`d9dfca8`) | 2.8 GiB | 92 s | 271, 270 | 75 ms | 381 ms | 3.2 |
| `shrink`, 12 to 6 (`d9dfca8`) | 1.3 GiB | 38 s | 187, 180 | **326 ms** | **1,065 ms** | 0.7 |
| The same with `--move-rate 16MiB` (`239f69b`) | 1.3 GiB | 93 s | 191 in the first 90 s, 180 | 30 ms | 162 ms | 0.0 |
| `heal`, 1 of 9 (`239f69b`) | 1.5 GiB | 19 s | 50, 42 | 26 ms | 354 ms, at the death | 0.0 |
| The same [before it was tuned](101-how-fast-to-heal-and-move.md) (`d9dfca8`) | 1.5 GiB | 45 s | 51, 42 | 97 ms | 391 ms | 2.5 |

After growing, each of the 12 nodes had 30 replicas, led 10, and used 0.69 to 0.79 cores. In `heal` every shard had three copies again 6 s after the 10 s of
`heal_after`. The default rate of moves is too much for the one disk that all these nodes share: lower it where disks are shared or slow.

### Since joint consensus and quiet nodes

One run each, on Xeon at `049d80c`, with no violation. The reports are in [`results/faults-since-streams.json`](../bench/results/faults-since-streams.json).

| Scenario | Longest stall | Worst-window p99 |
|---|---|---|
| `tidewell-failover` | 205 ms killed, 1,057 paused, 1,106 cut off | 13.9 ms for bystanders |
| `rolling` | 132 ms, and no send failed | 37.1 ms, which is more than above |
| `zone` | 371 ms killed, 1,196 cut off | |
| `pool` | 3,064 ms for a dead member's channels | 31.2 ms |

## On separate machines

Each node has a virtual EPYC machine of its own, in one of three zones, and the load comes from [further machines](../docs/reference/benchmarks.md#several-machines).
A round trip between them takes 1 to 2 ms. Their traffic goes through tunnels that run on their own cores, which costs far more than
a real network, and their hosts take different shares away. The builds are from `ac41639` to `1ce2af2`, and the reports are in
[`results/machines`](../bench/results/machines). Bold is a miss.

| | Target | Reached |
|---|---|---|
| Tidewell's peak on 40 machines of 2 cores: worst-window p99 | 50 ms | 36.1, 37.1, 45.8 ms |
| Through four faults: longest stall for one machine | 2 s | 1,237 ms; **100 s before a fix** |
| Bystanders' worst-window p99 | 100 ms | 30.5 ms |
| What 40 nodes carry, against 5 | 6.4 times | **6.0 times**; [8.0 and 9.6](#scaling) with the same machines for the load |
| Ten times Tidewell on 200 machines of 4 cores: p99 | 100 ms | 15.1 ms, over 20 s |

### The peak

`tidewell`, three runs of 120 s on the same machines, with 15 for the load.

| p50 | p99 | Worst-window p99 | Resume p99 | The nodes' CPU for a message | Their machines' |
|---|---|---|---|---|---|
| 10.8, 11.3, 11.3 ms | 25.3, 33.5, 31.2 ms | 36.1, 37.1, 45.8 ms | 28.0, 36.4, 32.8 ms | 180 to 181 µs | about 800 µs |

A node's process used 0.27 cores and at most 250 MiB. Its machine used 1.2 cores, and the rest is packets. Read from outside, with the host's
work for them, the busiest machines used 97 to 100% of their two cores. So there is little to spare here.

A first run had only five machines for the load. The tunnel of the one that we looked at was at 93% of its one thread, and the worst-window p99 was **5,112 ms**.

### Faults at the peak

`tidewell-outages`, with its history recorded and judged. No send failed. That history did not exercise [promises](../docs/guarantees.md) 3, 6, 7, 9 and 10,
so this run is no evidence for them.

| Fault | Longest stall | Then |
|---|---|---|
| A machine falls silent and loses power, for 12 s | 1,180 ms | |
| One is destroyed, and an empty one starts in its place 38 s later | 1,237 ms | Whole about 11 s after that |
| A zone of 13 is cut off for 18 s | 1,516 ms | |
| A disk is held to 40 operations a second for 28 s | 442 ms | p99 of at most 67 ms meanwhile |

![Latency through four faults](../docs/plots/outages.svg)

**The first run failed.** The machine that lost power came back to its peers, but for 100 s not to some of the machines with the load. It was handed its
shards all the same, and 25,805 sends were refused or ended as unknown. No promise was broken. A node now [waits for its clients](089-waiting-for-clients.md).
In the run above the network healed at once, so only the simulator has shown that fix at work. A client that is cut off from a node
which already leads still has no other way to those shards.

### Scaling

`scaling`, on machines of 2 cores: the highest step of 10 s whose p99 is at most 100 ms.

| Nodes | Messages a second, each run | Median for each node | Against 5 nodes | Below the first step that failed |
|---|---|---|---|---|
| 5 | 25k, 40k, 40k | 8,000 | | 25k, 32k, 32k |
| 10 | 80k, 80k, 65k | 8,000 | 2.0 | the same |
| 20 | 140k, 130k, 130k | 6,500 | 3.3 | the same |
| 40 | 240k, 240k | 6,000 | **6.0** | 240k, 160k |

![Scaling](../docs/plots/scaling.svg)

The p99 rises slowly and unevenly through 100 ms, so one step's luck moves a result by a fifth: the pairs of runs give 6.0 to 9.6 times.
At 6,000 a second a node's process uses 0.4 cores, and its machine is full of packets.

The loss follows the number of machines that the load comes from, not the number of nodes. Later runs of `8dc4678` on other machines, with steps of
8 s and the same 300 agent servers in each, gave:

| Nodes | Machines with the load | p99 at 6,000 a second for each node | Messages a second, each run | 40 nodes against this |
|---|---|---|---|---|
| 40 | 32 | 118 ms | 200k | |
| 5 | 4 | 76 ms | 45k, the last step | **4.4 at most** |
| 40 | 60 | 98, 122 ms | 240k, 200k | |
| 5 | 8 | 73, 70 ms | 40k; 35k, the last step | **6.0; 5.7 at most** |
| 5 | the same 60 | 110, 118 ms | 25k, 25k | 9.6, 8.0 |

So the target is missed when the load's machines grow with the cluster, and met when they are the same for both, since 5 nodes then carry less. We take the
tunnels to be the cause. [Six remedies](088-fewer-packets.md#near-the-highest-rate) changed nothing, and none is adopted: spaced writes, late
acknowledgments, longer gathering, fewer threads, a higher priority for the engine, and fewer shards.

The first run on 40 had coarser steps. In the second on 20 a machine was lost for good, beyond the step that counts. No send failed, but
that report lists a violation for each part of the load, since the cluster did not become whole.

### Ten times Tidewell

`tidewell-tenfold` at `1ce2af2`, once: 200 nodes of 4 cores, and 3,000 agent servers on 142 more machines, with 600,000 connections and 12M held channels.
**It was cut to 20 s after 5 s of warming up, and left out the 14.4M idle channels,** since the machines could not be kept longer. So it saw checkpoints, but
no reclaiming and no failure.

| Delivered | p50 | p99 | Worst-window p99 | Longest | Resume p99 | Failed | Elections |
|---|---|---|---|---|---|---|---|
| 599,900 a second | 8.4 ms | 15.1 ms | 15.8 ms | 125 ms | 17.3 ms | 0 | 0 |

![Ten times Tidewell](../docs/plots/tenfold.svg)

A node's process used 0.28 cores, or 93 µs for a message, and at most 195 MiB. Its machine used 1.5 cores, and the busiest 2.0. From outside the busiest
was at 52% of its four, in a reading that takes in some seconds after the load. Connecting and preloading took 11 s.

No packet is shared at one message a second for each connection, and a message takes about eight. [Relaying would take more](086-direct-or-relayed.md).
What broke first, with six nodes and as many clients, was [telling every client of a change to the cluster](085-offering-the-description.md).

The rehearsal, at a twentieth of the rate and channels, [got to its report only afterwards](087-one-run-on-many-machines.md), on Xeon at `662abb2`:

```sh
unshare -rn scripts/rehearse 200 40 scenarios/tidewell-tenfold.toml --scale 0.05 --set measure=60s
```

Its 200 processes and 3,000 agent servers delivered all of 30,000 messages a second over 1.3M channels, idle ones included, with no violation and no election.
They took 27 of the 32 cores and shared one disk, so its waits say little of the broker: p50 50 ms, worst-window p99 371 ms, with the generator 46 ms behind at its p99.

## Other loads

On Xeon. Bold is a miss.

| Scenario | | Target | Reached |
|---|---|---|---|
| `dense`: Tidewell on 3 nodes and 8 cores | Worst-window p99 | 25 ms | 22.0 ms |
| | CPU for a message | 80 µs | 69 µs |
| `streaming`: 197,000 a second on 8 cores | Worst-window p99 | 25 ms | **26.0 ms** |
| | A backlog of 2,000 | 200 ms | 62.5 ms |
| `neighbours` | Undisturbed channels' worst-window p99 | 50 ms | 30.2 ms |
| | Longest attach | 2 s | **20.1 s**, p99 24 ms |
| `capacity`: 6M held channels on 3 nodes, with messages of 128 B and steps of 15 s | Highest step with p99 under 100 ms | 300k, then 600k | 300k, at 57.9 ms; **not 600k** |

The 20.1 s is as long as the scenario then froze five agents; it now freezes them for 30 s. The generator of that commit counted the freeze against an attach that was in flight when its own agent
was frozen, and we take this to be one. Without the freeze, at `4cf40d4`, the longest was 66 ms, the 400,000 at once included. The 50,000 channels that resume
at one instant were let in over about a second.

At 400k a second `capacity` still delivers, with a p99 of 397 ms. Beyond that it delivers 360k to 470k and refuses the rest, in at most
2.2 GiB a node, and it is back to 27 ms one step after the load falls. There the generator is behind as well. The limit is
[each node's one engine thread](061-beyond-one-engine-thread.md), with 13 of the 22 cores idle.

![Capacity](../docs/plots/capacity.svg)

### `dense` since members change

25 s each, in turn on EPYC. Semicolons part two machines, of which the second was faster. [The default of 60 shards](117-sixty-shards.md) comes from this.

| | Shards | Worst-window p99 | CPU for a message | Resident for a channel replica |
|---|---|---|---|---|
| Target | | 25 ms | 80 µs | 256 B |
| Before (`ad085bd`) | 48 | 15.8, 13.8; 12.3 ms | 75, 79; 68 µs | **259, 260; 262 B** |
| With members and pools (`c89c071`; `509a5a6`) | 48, first machine | 14.7, 13.4 ms | **80.4**, 77 µs | 240, 238 B |
| | 60, second machine | 13.4, 13.1 ms | 73, 73 µs | 252, 244 B |
| | 120 | 16.5, 18.8; 22.5 ms | **86, 87**; 78 µs | **272, 265; 266 B** |

### `dense` since streams

```sh
runnel bench scenarios/dense.toml --set measure=60s --set read_back.untouched=0.01 --set read_back.replayed=0.01 --json
```

The two commits ran alternately on EPYC, each with its own generator. The figures are in [`results/dense-streams.json`](../bench/results/dense-streams.json).

| | Target | Before, `662abb2` | After, `5535e10` |
|---|---|---|---|
| CPU for a message | 80 µs | **85.2**, 75.3, 72.7, 73.2, 73.0 µs | 72.5, 73.7, 73.6, 71.5, 73.6 µs |
| Resident for a channel replica | 256 B | 250.1, 253.5, **256.3**, 253.9, 254.0 B | 254.1, 249.0, 251.5, 251.3, **259.6** B |
| Worst-window p99 | 25 ms | 22.1, 15.5, 15.9, 17.2, 17.3 ms | 15.3, 15.4, 21.4, 15.2, 16.5 ms |
| Cores that the host took | | 0.01, 0.00, 0.00, 0.00, 0.00 | 0.00, 0.00, 0.00, 0.00, 0.00 |

**It is neither slower nor larger than before.** The medians went from 73.2 to 73.6 µs and from 253.9 to 251.5 B, which is less than runs differ by.
All five runs met the 80 µs. **The 256 B is met by the median, but one run of five missed it,** as one did before.

An earlier comparison, made the same way, was of `b1d0851`, which has streams but not `aad163f` and later commits.

| | Target | Before, `662abb2` | After, `b1d0851` |
|---|---|---|---|
| CPU for a message | 80 µs | **84.6**, 77.0, 77.9, **82.5** µs | **82.1, 81.0, 82.2, 83.0** µs |
| Resident for a channel replica | 256 B | **259.2**, 254.6, **259.2, 257.0** B | 255.4, 253.9, **259.5, 256.4** B |
| Worst-window p99 | 25 ms | 20.1, 16.6, 16.0, **25.2** ms | 19.2, 17.8, **47.6, 31.0** ms |
| Cores that the host took | | 0.00, 0.00, 0.01, 0.22 | 0.00, 0.01, 0.51, 0.62 |

There `b1d0851` took about 2% more CPU by medians, and missed the 80 µs in every run and the 256 B in two. The three misses of the p99 are the runs in which the host
took most. `662abb2` itself had a median of 80.2 µs there and 73.2 above, so compare only within a table: under those conditions `5535e10` might miss the 80 µs too.

### Pools

`pool` on EPYC: 30,000 messages a second over 1.2M channels, for 300 members that come and go. Nearly every message is a loan of its own.

| | Shards | p50 | Worst-window p99 | CPU for a message | Largest node |
|---|---|---|---|---|---|
| Target | | | 50 ms | | |
| **Now** (`509a5a6`, 120 s) | 60 | 18.3 ms | 33.3 ms | 131 µs | 551 MiB |
| | 120 | 17.8 ms | 27.4 ms | 119 µs | 612 MiB |
| [At first](116-what-a-loan-costs.md) (`89257eb`, 32 s, twice) | 120 | 42, 34 ms | **108, 139 ms** | 235, 215 µs | 401, 371 MiB |

A message waits about twice as long as a holder's, since its loan is synced too. The longest wait was 3.1 s, which is how long a killed member is awaited.

### TLS and the console

```sh
runnel bench scenarios/dense-tls.toml --set measure=40s --set read_back.untouched=0.01 --set read_back.replayed=0.01 --json
```

`dense`, `dense-tls` and `dense-console` at `74ef63b` on EPYC, in three rounds, each in another order. The host took no cores, and there was no election.
The figures are in [`results/dense-tls-console.json`](../bench/results/dense-tls-console.json). Bold is beyond the target, which is that of plain `dense`.

| | Target | `dense` | With TLS | With ten consoles, and scraped each second |
|---|---|---|---|---|
| p50 | | 9.2, 9.0, 8.3 ms | 10.4, 9.6, 9.1 ms | 8.8, 8.8, 8.8 ms |
| p99 | | 19.1, 14.9, 13.4 ms | 18.9, 16.6, 15.2 ms | 13.8, 14.7, 15.9 ms |
| Worst-window p99 | 25 ms | 23.3, 17.2, 15.7 ms | 21.0, 18.9, 17.7 ms | 15.8, 17.2, 18.9 ms |
| CPU for a message | 80 µs | **82**, 79, 69 µs | **90, 86, 81 µs** | 75, 75, 75 µs |
| Resident for a channel replica | 256 B | 255, 252, 249 B | **264, 257, 259 B** | **259, 261**, 254 B |
| Resident, all three nodes | | 1,927, 1,910, 1,886 MiB | 2,000, 1,949, 1,957 MiB | 1,963, 1,976, 1,924 MiB |

**TLS costs about a tenth more CPU:** 10, 9 and 18% in the three rounds. By medians it adds 47 MiB to the three nodes, and 1.8 ms to the p99, which is less
than plain runs differ by. Handshakes come before the measured time, and these runs use no access tokens.

**The console did not move the p99:** the medians are 14.7 ms with it and 14.9 without. A change of a millisecond or two would not show in three such runs.
With it the nodes had 53 MiB more. No channel of `dense` lags, so the search for those has nothing to do here.

## Readers over HTTP

```sh
for case in own shared stalled; do runnel bench readers $case --json; done
```

15,000 [event streams](../docs/reference/benchmarks.md#readers-over-http) on one node of three, over HTTP/1.1 without TLS, for 40 s. One run each, on Xeon at `5535e10`, with no violation.

| | A channel each | All on one channel | 500 stop reading |
|---|---|---|---|
| Events a second | 16,970 | 162,000 | 883, to those that read |
| From POST to event: p50, p99, longest | 7.0, 14.2, 35.1 ms | 29.2, 58.4, 93.2 ms | 1.7, 7.1, 20.0 ms |
| Memory for a reader: idle, at the peak | 5.7, 11.7 KiB | 4.3, 4.8 KiB | 6.5, 11.7 KiB |
| Cores of the readers' node | 2.0 | 2.5 | 0.5 |

The peak includes what the broker itself grew by under the load, and neither figure has the kernel's sockets. One message to all takes 15,000 writes, and that is the second column's wait.
The 500 together had at most 0.3 MiB waiting in the node, and all were cut. [Journal 156](156-what-a-reader-costs.md) has TLS and HTTP/2, which cost more, and slower runs on a busy machine.

## The Python client

```sh
clients/python/benchmark
```

One process holds 4,000 conversations, with a task for each. It sends every message of 512 bytes, receives it, and awaits its commit. Three
runs of `bdc5242` with CPython 3.11 and three nodes, on Xeon while it was shared with much other work. CPU time is the system's account of the process.

| | Target | Reached |
|---|---|---|
| Share of a core at 200 messages a second | 15% | 9.3, 9.1, 8.6% |
| p99 from send to delivery meanwhile | | 10.6, 10.5, 275 ms |
| Memory | | 48 MiB |
| Most messages a second, with 1,000 under way | | 11,065, 11,095, 4,991 |
| CPU for each of those | | 76, 74, 90 µs |
| Messages a second in one conversation, each commit awaited | | 760, 606, 635 |

At the highest rate the process got 84, 82 and 45% of a core. Earlier runs that got a whole one reached about
[13,000](110-commits-that-do-not-linger.md).

## Beside Redis and NATS

On Xeon, within the same quarter of an hour as the `tidewell` run above, and on the same cores. One run each, of 10 s for each rate, so
these are plain p99s and not worst windows. Runnel's rising rate is of `c48a8bb`, and a build ran beside its first steps.

| 60,000 a second, 1.2M held channels | p50 | p99 | CPU for a message | Against Runnel: p99, CPU |
|---|---|---|---|---|
| **22 cores:** Runnel, 40 nodes | 7.5 ms | 12.7 ms | 176 µs | |
| Bare relay, 40 nodes | 5.6 ms | 9.0 ms | 106 µs | 0.7, 0.6 |
| Redis 7.0, 16 shards | 19.2 ms | 33.9 ms | 186 µs | 2.7, 1.06 |
| **8 cores:** Runnel, 3 nodes | 8.3 ms | 12.2 ms | 60 µs | |
| Bare relay, 3 nodes, at once | 1.0 ms | 9.2 ms | 47 µs | 0.8, 0.8 |
| Bare relay, 3 nodes, gathering | 6.5 ms | 9.6 ms | 24 µs | 0.8, 0.4 |
| Redis 7.0, 8 shards | 131 ms | 526 ms | 126 µs | 43, 2.1; did not quite hold the rate |
| NATS JetStream 2.15 | 3,985 ms | 9,502 ms | 198 µs | delivered 35,000 a second |

![Latency against load on 8 cores](../docs/plots/load.svg)

The 8-core rows for Redis and NATS are past the highest rate that those systems sustain, so their waits measure a growing queue. Compare Redis by its 22-core row.
On 8 cores Redis and NATS each held 30,000 a second, at a p99 of 28 and 165 ms. Runnel held the highest step, 120,000, at 19 ms. At 30,000
it had 409 B resident for a channel replica, Redis 1,433 and NATS 5,275.

**Where a peer wins.** Redis has the lower median at 10,000 and 20,000 a second (4.4 and 6.6 ms against 6.5 and 14.4), and in this run the
lower p99 at 20,000 and 30,000 (18 and 28 ms against 33 and 36). On 22 cores its CPU is about Runnel's.

**Where they are let off lightly.** Their channels are never born, moved or expired, nothing fences a holder, and this Redis can't fail
over. [The comparison's page](../bench/compare/README.md) has the whole list.

## The TypeScript client

```sh
clients/typescript/benchmark
```

One Node 20 process holds 4,000 conversations on three local nodes, and sends, takes and commits every message, of 512 bytes. CPU time is the
operating system's, for all threads. These are four runs of `9b94e37` on the Xeon, **shared with other work** at a load average of 160 to 280,
so the highest rate is a floor.

| | Target | Measured |
|---|---|---|
| Share of a core at 200 msg/s, over 30 s | 15% | 10.2, 10.0, 9.3, 11.3% |
| Highest rate, with 2,000 in flight, msg/s | | 19,600, 20,000, 11,900, 18,900 |
| CPU for a message at that rate, µs | | 41, 40, 42, 52 |
| Resident memory at 200 msg/s, MiB | | 111, 111, 122, 110 |

An earlier commit took up to 14.0% when the machine was busiest. At the low rate it [wakes three times for each message](113-the-typescript-clients-cost.md).

## What channels cost

| Scenario | | Target | Reached |
|---|---|---|---|
| `idle`, 12M channels on 40 nodes (EPYC, `fac9078`) | CPU of all brokers | 0.5 cores | 0.33, 0.33, 0.33; in turn with those, **0.58, 0.54, 0.59** at `86aed46` |
| | Against 12k channels | within 20% | 0.29, 0.29, 0.29: 14, 11, 14% more |
| | Writes | 1 MiB/s | 106, 108, 94 KiB/s |
| | Against 12k channels | within 20% | 156, 138, 98 KiB/s: **32, 22** and 5% *less* |
| `dormant`, 50M channels on 3 machines (`aad163f`) | Resident, largest node | 2 GiB | 650, 610 MiB; 616 cold |
| | Resume p99 | 50 ms | **146**, 29.6 ms |
| | With the page cache dropped | | 32.3 ms; the host may still have cached the disk |
| The same on one machine (EPYC, `e4e7b08`) | Resident; resume p99; cold | | 881 MiB; 12.9 ms; 15.0 ms |
| `dense` (Small, `41a1f36`) | Resident for a channel replica | 256 B | 254, **265**, 254 B. Before that commit **261** there, and **268** on EPYC. |
| `churn`, 15.5k births a second (Small, `aad163f`) | Worst-window p99 | 50 ms | 30.8, 43.0 ms; 36.9, 31.6 at `662abb2`; 23.2 on Xeon at `e4e7b08` |
| | Index writes for a death | none | 102k and 152k tombstones of any kind, for 1.8M deaths; 335 at `e4e7b08` |
| `restart`, with 13 kills (EPYC, `5e7170e`) | Start to serving, after 21 to 66 s of traffic | 3 s | 146, 105, 183, 139, 113, 165 ms |
| | After 264 to 309 s | 3 s | 140, 162, 151, 151, 197, 164 ms |
| | Late against early | 1.5 | 1.10 by medians; **1.88** for the two kills at 30 and 300 s |

![CPU and memory against channels](../docs/plots/channels.svg)

The plot is of `070657c`, on a faster host and before the work on quiet nodes. The `idle` figures are in [`results/quiet.json`](../bench/results/quiet.json). Its two sizes ran side by side,
each with 11 cores for the nodes.

**`dormant`** holds 33 GiB, which is more than a Small machine's disk. So each node had an EPYC machine of 4 cores, and the load one of 8, with tunnels between
them as [above](#on-separate-machines). Its waits can't be compared with those on one machine. The run that missed had two bad spells, in which the host
took 2 to 3 cores from the load's machine. While preloading, each run had 99 to 2,020 sends refused or unknown, which were sent again. The reports are in
[`results/machines`](../bench/results/machines). For the cold run the nodes' files were dropped by hand, in the first measured second.

**`churn`** has had more tombstones since [pools](../docs/internals/storage.md#the-index) came. We take them to be of unread keys: a checkpoint lists a channel that is unread at that moment, and the
next strikes it out. The runs are in [`results/churn-small.json`](../bench/results/churn-small.json). Their generator used 1.7 to 1.9 of its 2 cores.

**A restart** depends on how much log the last checkpoint left and on how busy the other nodes are, and
[not on uptime](076-what-a-restart-waits-for.md). Single ones differ by up to a factor of two, so add `faults` to the scenario
and compare medians. With kills 9 s apart, channels stalled for 541 to 1,434 ms.

**An idle node costs its wake-ups,** so [beats and pings come at common times of day](145-waking-together.md). Here all share one clock. Clients whose
clocks disagree by more than a few milliseconds lose part of that gain, and a node that leads for a pool does not rest between beats.

**An idle cluster writes only the time,** after pauses that double up to an hour. The measured minute has one such round, of the same 480 entries
at any size, and no channel's record. [What that is charged](146-pages-of-a-former-life.md) follows how many syncs the entries share, which varies. Records leave the cache
two to four minutes after their last use, which also falls into that minute. Most of that memory stays with the process, for reuse.
Since this was measured, each idle node also [saves its clock](180-quarantine-for-clocks-that-leap.md), with one small write and sync a minute.

**Changes of a topic's settings** are remembered [only while they matter](075-forgetting-eras.md): at most once for each pair of `idle` and
`history` between two additions of a group. If more than 32 pile up, as when groups keep replacing each other, they are [forgotten after the next recount](602-eras-piled-up.md).

**Positions cost by the commit.** A checkpoint writes a changed channel's whole record, on three nodes. With 2.64M channels that came
to 313 B for each commit, and with 50M to 308 B (an earlier commit), the sends' share included. In `idle` no record was written at all.

### An hour's soak

20,000 messages a second with churn, on two Small machines at once: first at `662abb2`, then at `aad163f`. The target is a last third within 10% of the
middle one. Each cell is the middle third, then the last. The figures are in [`results/soak-commits.json`](../bench/results/soak-commits.json).

| | `662abb2`, seed 1 | Seed 2 | **`aad163f`**, seed 1 | Seed 2 |
|---|---|---|---|---|
| Memory of all nodes, MiB | 1,158, 1,206: +4% | 1,156, 1,191: +3% | 1,168, 1,193: +2% | 1,147, 1,176: +3% |
| Index, MiB | 438, 450: +3% | 445, 452: +2% | 440, 445: +1% | 439, 454: +3% |
| Disk, MiB | 3,733, 3,764: +1% | 3,740, 3,767: +1% | 3,735, 3,760: +1% | 3,734, 3,769: +1% |
| CPU for a message, µs | 101, 94: −7% | 95, 96: +1% | 92, 78: −15% | 85, 78: −8% |
| CPU for a fixed piece of work beside it | −10% | +12% | −13% | −8% |
| p99, ms | 16.0, 12.0: −25% | 11.3, 14.6: **+30%** | 14.2, 10.1: −29% | 10.4, 9.9: −5% |
| Cores that the host took | 0.18, 0.06 | 0.08, 0.12 | 0.13, 0.03 | 0.04, 0.01 |

**Nothing rose by 10% at `aad163f`, but for the p99 that is the host's doing.** It took less in the last third, and one p99 fell by far more than 10%. Of seven soaks three have missed: the one
above, and two of three at `ad085bd`, by **43 and 139%**. In the minutes in which the host took under 0.05 cores, a second's p99 averaged 10.5 to 10.8 ms in every third
at `662abb2`, and 9.5 to 10.3 at `aad163f`.

![The p99 against what the host took](../docs/plots/steal.svg)

A message needs about a dozen cores to wake in a row, and a busy host delays each. [Seven remedies](140-waking-cores-that-the-host-has-taken.md) left that as it was, and two
are kept for the CPU that they save. Stalling only the generator's cores raised the p99 by 26%.

Memory creeps because [records change size as channels change holders](141-what-creeps-in-a-soak.md). With twenty times the moves it levelled off at 1,330 MiB. This is the worse run of `aad163f`:

![The soak](../docs/plots/soak.svg)

The CPU moves in steps, and [they are the host's](078-the-soak-and-its-host.md): `scripts/fixed-work.c`, run beside each soak, takes the same steps. The plot is of `ad085bd`.
An earlier soak, without that control, had +14% at 79 and 90 µs (`0fe4cbb`).

![The broker's CPU beside a fixed piece of work](../docs/plots/host.svg)

The last minute's messages alone are 1.7 GiB on three nodes, and the disk peaked at 3.99 GiB. The bound is twice what is held, plus for
each node: a quarter of `history`'s traffic, two checkpoints' log (256 MiB), six segments (192 MiB) and the index. That is 5.6 GiB here. In the hour 61 MB were
copied forward, of 144 GB written.
