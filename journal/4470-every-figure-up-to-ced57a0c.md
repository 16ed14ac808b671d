# Every figure up to `ced57a0c`

`docs/performance.md` had again come to hold the rows of some thirty commits, and a reader could not tell which described the present build. It is now one table of one commit, which `bench/figures` measures.
This is the page as it was. [1391](1391-every-figure-up-to-4c8de10f.md) has the page before it.

```sh
cargo run --release -- bench bench/scenarios/tidewell.toml --json    # or any other scenario
bench/compare/run                                                    # Redis, NATS and a bare relay
```

Every message is synced on 2 of 3 nodes before it is delivered, and is then committed. Every answer is checked, and no run on this
page broke a promise. Waits run from a send's scheduled time, and the *worst window* is the worst 10 s. [Benchmarks](../docs/reference/benchmarks.md) defines each figure and scenario.

Unless a row says otherwise, the configuration is the default, and all nodes and the load share one virtual machine of 32 cores, and its disk.
Each row gives the latest measurement, with every run and the commit that was measured. **Bold misses its target.** Rows of older commits have not been measured again, and may have changed.
[The journal](1391-every-figure-up-to-4c8de10f.md) has earlier runs and plots, and [`bench/results/`](../bench/results) has the reports.

## Streamed answers

```sh
cargo run --release -- bench bench/scenarios/tokens.toml --set read_back.untouched=0 --json
```

`tokens` sends messages of about 100 B from 300 agent servers, among 1.2M held channels, to three nodes that share 22 cores. These are three runs of `ced57a0c`. [Journal 4295](4295-rows-zones-and-the-limits-of-the-machines.md) has the alternating runs of `34fe1255`.
[Journal 4054](4054-what-stands-between-three-nodes-and-3m.md) says where the time goes, and has a run that failed 24.6M sends while the host took 5.6 cores. The one disk carries about 2.8M a second.

| `tokens`: 2M a second for 60 s, all delivered | Target | Measured |
|---|---|---|
| Cores that the host took | | 0.01, 0.02, 0.02 |
| Median | | 12.8, 13.8, 12.7 ms |
| Worst-window p99 | 25 ms | **64, 160, 33 ms** |
| CPU for a message, on all nodes | 6.5 µs | **8.1, 8.2, 8.0 µs** |
| Disk writes for a message | 490 B | 470, 469, 471 B |

Offered 3M a second for only 15 s, that build delivered all of it twice, with worst windows of **172 and 186 ms** against a target of 50. The other run **failed 307,411 sends.**

The next runs were shortened to 4 s for each rate, and `tokens-secure` to 10 s, which flatters them. The rows of `cc268c4a` are of [the optimised build](../docs/installing.md#the-fastest-build),
which takes 3 to 6% less CPU ([journal 1610](1610-the-closing-measurements.md)).

| Scenario | Offered each second | Target | p99 | CPU for a message | Commit |
|---|---|---|---|---|---|
| `tokens-capacity` | 1M | | 14, 13, 18 ms | 12.1, 11.7, 12.6 µs | `cc268c4a` |
| | 2.5M | 100 ms | **174, 127, 104 ms** | 7.2, 7.4, 7.3 µs | `cc268c4a` |
| `tokens-secure`: TLS, access tokens and quotas | 2M | | 242, 145, 114 ms | 9.5, 9.4, 9.4 µs | `c2a1bdd0` |
| `chat-capacity`: 512 B, each committed | 400,000 | | 19, 17, 38 ms | 35, 34, 35 µs | `cc268c4a` |
| | 600,000 | 25 ms | **46, 55, 43 ms** | 30, 27, 29 µs | `cc268c4a` |

**The target of twice Kafka's rate is missed.** On the same machine, [synced Kafka](../bench/compare/README.md#streamed-tokens-kafka-and-a-prototype) held 2M for 3 s at a p99 of 50, 58 and 45 ms, for 1.8 µs a message.
It has 12 producers and less work to do. At 2.5M it stalled for over a second in each run, and at 3M it delivered 2.8M to 2.9M. With its files in memory it held 4M, so the disk is its limit.
The bare prototype delivered all of 3M, for 3.7 µs a message.

## The main job

Tidewell's peak is 60,000 messages a second of about 512 B, over 2.64M channels and 300 agent servers.

```sh
runnel bench bench/scenarios/dense.toml --set measure=10s --set warm_up=3s --set read_back.untouched=0 --set read_back.replayed=0.01 --json
```

`dense` has three runs of `ced57a0c`. Its disk writes and memory are of six runs of `cc230dec` ([journal 3009](3009-what-all-the-fixes-cost.md)). `tidewell` has three runs of `c2a1bdd0`, cut to 5 s and without its idle channels.

| | Target | `dense`: 3 nodes on 8 cores | Target | `tidewell`: 40 nodes on 22 cores |
|---|---|---|---|---|
| Cores that the host took | | 0 | | 0.1, 0, 0.4 |
| Median | | 4.7, 5.0, 4.5 ms | | 6.5, 6.1, 7.2 ms |
| p99. The targets are for the worst window of a whole run. | 6 ms | **8.5, 9.2, 7.9 ms** | 12 ms | 10.3, 10.0, 11.7 ms |
| CPU for a message, on all nodes | 80 µs | **86, 89, 85 µs** | 200 µs | **235, 234, 230 µs** |
| Disk writes for a message | 2,600 B | **2,989 to 3,678 B** | | 6,172, 6,263, 5,900 B |
| Memory of the largest node. The targets are what `4c8de10f` took. | 637 to 658 MiB | **664 to 728 MiB** | 107 to 110 MiB | **119, 115, 113 MiB** |

## Capacity and other loads

| Scenario | Figure | Target | Measured | Commit |
|---|---|---|---|---|
| `streaming`, 5 s: 197,000 a second on 3 nodes and 8 cores, with nothing stolen | p99; CPU for a message | 15 ms | **25, 24, 26 ms**; 31, 31, 33 µs | `c2a1bdd0` |
| `bench/compare/http/run`, with 3 s for each rate | Single appends a second at a p99 of 100 ms | 200,000 | **189,000 at 187 ms** and 98 µs each. Two disturbed runs took 149,000 and 121,000. | near `181059ce` |
| The same with `WRITERS=50` | Messages a second in batches, at a p99 of 100 ms | 900,000 | **883,000, 879,000 and 883,000 at 395 to 457 ms,** and 17 to 19 µs each. 600,000 had 151 to 187 ms. Nodes add workers too late for such a load. | after `e3897a2f` |
| `surge`, 30 s | Worst-window p99; all resumed | 25 ms; 3 s | 20.5 ms; 2.6 s | near `4b345a7` |
| `light`, once, for 4 s with 50,000 talking channels and 0.7 cores stolen | Brokers' cores; median | 3.5; 2.5 ms | **5.0**; 1.8 ms | `cc268c4a` |
| `frugal` | Worst-window p99 | 25 ms | **61 ms**, and **1,982 ms** a commit earlier | `7f70b17` |
| `neighbours` | Undisturbed channels' worst-window p99 | 50 ms | 30.2 ms | `e4e7b08` |
| `pool`: 30,000 a second, nearly each a loan | Median; worst-window p99; CPU for a message | p99 of 50 ms | 18.3 ms; 33.3 ms; 131 µs | `509a5a6` |
| `churn`: 15,500 births a second, on a machine of 8 cores | Worst-window p99 | 50 ms | 30.8, 43.0 ms | `aad163f` |

## Through failures and changes

Each figure is the longest stall of any channel under Tidewell's peak. No send failed.

| Scenario | Event | Target | Measured | Commit |
|---|---|---|---|---|
| `tidewell-failover` | A kill; a pause; a cut | 150; 400; 400 ms | **164; 905; 905 ms** | `4c8de10f` |
| `dense-failover`, cut to 40 s | A kill for 5 s | 250 ms | 208, 218, 133 ms | `1f54ef25` |
| | A pause of 4 s | 500 ms | 496, **541**, 485 ms | `1f54ef25` |
| `dense-failover`, cut to 24 s | A cut | 500 ms | **889 ms** | `d9cacf02` |
| `zone`: 3 of 9 nodes | Killed; cut off | | 371; 1,196 ms | `049d80c` |
| `rolling`: 9 nodes in turn | Restarts | 100 ms | **172 ms** | near `4b345a7` |
| `grow`: 3 to 12 nodes, from 2.8 GiB each | At rest after 92 s | | 381 ms | `d9dfca8` |
| `shrink`: 12 to 6 nodes | At rest after 38 s | | 1,065 ms | `d9dfca8` |
| `shrink`, with `--move-rate 16MiB` | At rest after 93 s | | 162 ms | `239f69b` |
| `split`, cut to 21 s | [Three splits](1681-when-shards-split.md) of 44,000 channels; of 440,000 | | 138, 270, 161; 214, 197, 154 ms | `a9eaa2bc` |
| `outgrow`: 3 to 60 nodes, under its own load | 6 shards become 240, with five kills | | 573 ms | `a9eaa2bc` |
| `heal`: 1 of 9 nodes, with 1.5 GiB | At rest after 19 s | | 354 ms | `239f69b` |

The default rate of moves is too much for one shared disk, so lower it where disks are shared or slow.
In `restart` (`5e7170e`), a node served 105 to 197 ms after its start, over 12 kills. That depends on how much log the last checkpoint left, and not on uptime.
A busy node takes longer, and [journal 1664](1664-the-restart-of-a-busy-node.md) has single runs of that.

### At a million tokens a second

Six nodes in three zones share 22 cores. Each figure is one run of a shortened scenario, and [journal 1701](1701-stalls-at-the-peak.md) has the earlier ones.
The *settled* p99 is that of the worst window once the cluster has had a few seconds to react.

| Scenario | Event | Longest stall | Settled p99 | Stolen cores | Commit |
|---|---|---|---|---|---|
| `tokens-failover`. The targets are 500 and 100 ms. | A zone is killed | 189, 249 ms | | 5.1, 3.2 | `d9cacf02` |
| | It returns, with `--move-rate 100GiB` | 307 ms | **121 ms** | 5.1 | `d9cacf02` |
| | It returns, with a pacing of transfers that has been removed since | **872 ms** | **442 ms** | 3.2 | `d9cacf02` |
| | A zone is paused | **745 ms** | **104 ms** | 4.3 | `d9cacf02` |
| | A zone is cut off | **680 ms** | 59 ms | 4.3 | `d9cacf02` |
| [`gray-zone`](1700-leaders-leave-a-gray-node.md) | A zone loses 3% of its packets, on and off | 897 ms | 37 ms | 3.4 | `d9cacf02` |
| | A zone's syncs take 100 ms longer | | 44 ms | 0 | `a771935f` |
| `tokens-rolling`. The target is 200 ms. | A node is restarted | 167 ms | | 1.0 | `d9cacf02` |
| | Three nodes join, before a fix of handovers | **635 ms** | | 1.0 | `d9cacf02` |

`tokens-bursts` had a worst-window p99 of **110 ms** against a target of 50, in one run of `a771935f` with no stolen CPU.

## Overload, quotas and backups

| Scenario | Figure | Measured | Stolen cores | Method |
|---|---|---|---|---|
| `overload`: 1.96M a second for 10 s, on 6 cores that hold 1.13M at a p99 of 100 ms | Delivered each second: mean; worst second | 1.51M, 1.52M, 1.47M; 1.30M, 1.40M, 1.32M | 0 | [1720](1720-pushing-back.md) |
| | Sends that the clients refused | 4.0M to 4.4M | | |
| | p99 in the second second after the load has fallen | 15 to 20 ms | | |
| `tokens-secure` at 800,000 a second, for 6 s | CPU for a message: without quotas; with all four | 14.5, 14.5, 14.7; 15.0, 14.6, 15.3 µs | 0.02 | [1721](1721-quotas.md) |
| `tokens` at 500,000 a second, with 6 workers, once | p99: alone; beside one backup after another | 13; 16 ms | Up to 0.23 | [1740](1740-a-cut-without-clocks.md) |
| `dense`, with 2 workers and few idle channels | The same | 12, 9, 8; 21, 19, 18 ms | | |
| `scripts/backup-speed copy`: 7 GB in 13.5M messages, once each | A first backup from the page cache: with 8 streams; with 2 | 6.8; 31.6 s | | |
| | The same from the disk, with 2 streams | 24.1 s | | |
| | With the rests that a busy node asks for: cached; not cached | 36.0; 39.8 s | | |
| | `verify`; a restore on one node | 2.1; 19.8 s | | |

The runs beside backups took 8 to 10 s. The backups' builds were near `aa1bfe37`. A backup of far more than fits in the page cache has not been measured.

## Reading history that is not cached

The three nodes share one virtual disk, which makes 60,000 to 73,000 random reads a second. Each row is one run of a build before `c8fbda62`. Entries 1840 to 1843 of [the journal](README.md) have the details.

| Scenario | Target | Measured | Stolen cores |
|---|---|---|---|
| `cold-replay`, for 10 s after a warm-up of 55 s | 100 MB/s; a replay p99 of 1 s; a live p99 of 50 ms | **86 MB/s; 3.2 s; 72 ms.** No replay failed. | 1.7 |
| `cold-drain`, at a third of its size | 500,000 messages a second | **63,000** | 0.03 |
| `cold-rebuild`, of 10 GB | 300 MB/s | **Under 200 MB/s:** it was not whole after 51 s. | 0.02 |
| `cold-rebuild`, of 2.4 GB, with 0.5 ms for each read | 100 MB/s; a live p99 of 100 ms | 109 MB/s; 50 ms | 0.02 |

## What channels cost

| Scenario | Figure | Target | Measured | Commit |
|---|---|---|---|---|
| `idle`: 12M channels on 40 nodes | CPU of all nodes; writes | 0.5 cores; 1 MiB/s | 0.33, 0.33, 0.33 cores; 106, 108, 94 KiB/s | `fac9078` |
| `dormant`: 50M channels on 3 machines of 4 cores | Memory of the largest node; resume p99 | 2 GiB; 50 ms | 650, 610 MiB; **146**, 29.6 ms | `aad163f` |
| `dense`, on a machine of 8 cores | Memory for a channel's replica | 256 B | 254, **265**, 254 B | `41a1f36` |
| `soak`: an hour at 20,000 a second, on a machine of 8 cores | Growth of memory; of disk, in the last third | 10% | 2, 3%; 1, 1% | `aad163f` |

The 254 B divide memory by all live channels, of which over half are idle and not in memory. A replica of a channel that is in memory takes about 580 B.
Both were measured before nodes kept [recent messages](../docs/internals/reads.md) in memory. [The main job](#the-main-job) has a node's memory with those.
With each node's fixed cost, the 40 nodes of `tidewell` use about 1,000 B for each replica of a live channel.

## On separate machines

Each node has a virtual machine of its own, in one of three zones, with round trips of 1 to 2 ms. The load comes from [further machines](../docs/reference/benchmarks.md#several-machines).
Their traffic goes through tunnels, which used four to five times the nodes' own CPU. The builds are from `ac41639` to `1ce2af2`.

| Scenario | Figure | Target | Measured |
|---|---|---|---|
| `tidewell`, on 40 machines of 2 cores | Worst-window p99 | 50 ms | 36.1, 37.1, 45.8 ms |
| `tidewell-outages` | Longest stall: one machine; a zone | 2 s | 1,237; 1,516 ms |
| `scaling`, on 5; 10; 20; 40 machines of 2 cores | Median of the highest steps with a p99 under 100 ms | 6.4 times from 5 to 40 | 40,000; 80,000; 130,000; 240,000 a second, which is **6.0 times** |
| `tidewell-tenfold`: 600,000 a second on 200 machines of 4 cores | Worst-window p99 | 100 ms | 15.8 ms, in one run of only 20 s, without idle channels, reclaiming or faults |

`tokens-fleet` ran with TLS for 75 s on 40 shared machines of 4 cores, at 3M a second, and one zone lost its power for 19 s. No acknowledged message was lost.
The machines' processors may differ by a factor of 2, and the host took over 2 cores from the worst in every run. Waits leave out failed sends. [Journal 4025](4025-why-sends-failed-on-forty-machines.md) has the builds, and says where the time goes.

| Alternating runs on the same machines | Target | `388f9cfb` | This build | With `--no-packing` |
|---|---|---|---|---|
| Median before the cut | | 80; 91 ms | 75; 76 ms | 70 ms |
| Worst-window p99 before the cut | 50 ms | **22; 1.5 s** | **457; 1,025 ms** | **573 ms** |
| Longest wait when the zone is lost | 1 s | **26; 25 s** | **6.7; 4.6 s** | **3.1 s** |
| After it has returned | 1 s | **9.3; 33 s** | **2.0; 3.5 s** | **4.1 s** |
| Failed sends, of 225M | 0 | **460,407; 1,210,854** | 0; **881** | **4,786** |

On calmer machines, `388f9cfb` has failed as few as 699 sends. These machines cannot show the target. A bare echo of as many packets had a p99 of 150 to 318 ms.

## Bytes between zones

These are the bytes on the sockets for each delivered message, with TLS and without packet headers. Two thirds of the clients' bytes count as crossing.

| | Without packing | With it | Target |
|---|---|---|---|
| Random bodies of 100 B | 505, 509, 498 | 393, 407, 409 | 465 |
| A model's events, of 135 B | 628, 621, 638 | 120, 115, 122 | 200 |

Three nodes in three zones carried 300,000 messages a second on six cores of a shared machine. Packing raised their CPU from about 14 µs a message to 15.5, and the median wait by about a millisecond.
The build was `e5a07002` without LTO, and [journal 4130](4130-packed-frames.md) has the other runs. Links now [rest](4139-packing-yields.md) with random bodies, which costs about 30 B.

```sh
runnel bench bench/scenarios/tokens-events.toml --scale 0.3 --set nodes=3 --set agents=30 --set measure=6s --set warm_up=4s   # and --set light.bodies=random
```

## TLS and the console

These are three alternating runs of 40 s each, at `74ef63b`, without access tokens. Compare them only with each other.

| | `dense` | `dense-tls` | `dense-console`: ten consoles, and a scrape each second |
|---|---|---|---|
| p99 | 19.1, 14.9, 13.4 ms | 18.9, 16.6, 15.2 ms | 13.8, 14.7, 15.9 ms |
| CPU for a message | 82, 79, 69 µs | 90, 86, 81 µs | 75, 75, 75 µs |
| Memory of all nodes | 1,927, 1,910, 1,886 MiB | 2,000, 1,949, 1,957 MiB | 1,963, 1,976, 1,924 MiB |

## Readers over HTTP

```sh
for case in own shared stalled; do runnel bench readers $case --json; done
```

There are 15,000 event streams on one node of three, over HTTP/1.1 without TLS. Each column is one run of 40 s, at `5535e10`. Memory leaves out the kernel's sockets.

| | A channel each | All on one channel | 500 stop reading |
|---|---|---|---|
| Events a second | 16,970 | 162,000 | 883, to those that read |
| From POST to event: median; p99 | 7.0; 14.2 ms | 29.2; 58.4 ms | 1.7; 7.1 ms |
| Memory for a reader: idle; at the peak | 5.7; 11.7 KiB | 4.3; 4.8 KiB | 6.5; 11.7 KiB |
| Cores of the readers' node | 2.0 | 2.5 | 0.5 |

## The clients

```sh
clients/costs
clients/python/benchmark-turns target/release/runnel
```

All run [the Rust core](../docs/internals/client-core.md). These are the client's CPU time with the kernel's, as the ranges of three runs on a calm machine, near `77a4f490`. Go has not been measured.

| | Rust | TypeScript | Python |
|---|---|---|---|
| Writing, receiving and committing 100 B. The targets are 4, 10 and 20 µs. | **5.5 to 5.7 µs** | **14.9 to 16.1 µs** | **33.6 to 35.8 µs** |
| A pool's loan | 13 to 14 µs | 37 to 45 µs | 56 to 68 µs |
| Replaying 100 B | 0.21 to 0.26 µs | 1.6 to 2.0 µs | 2.1 to 2.4 µs |

One Python process writes and reads 1,000 answers at 25 chunks a second with all of one core, at a p99 of 60 to 161 ms.

[The costs of turns](../docs/reference/benchmarks.md#what-turns-cost) are the ranges of three runs at `d9cacf02`, on four cores, with no stolen CPU. [Journal 1762](1762-steps-waits-and-tokens.md#tokens) has the method.

| | Python | TypeScript |
|---|---|---|
| A server's CPU for a token. The target is 100 µs. | 79 to 83 µs | **114 to 117 µs** |
| The same with plain server-sent events, without Runnel | 86 to 103 µs | 80 to 100 µs |
| The first token, after 5 turns | 13 to 14 ms | 29 to 30 ms |
| After 5,000 turns: with a `history` of 5; with all of them | 19 to 22; 180 to 210 ms | 26 to 35; 169 to 199 ms |
| The first 50 of a user's 1,000 conversations | 5 to 7 ms | 5 to 9 ms |

`benchmark-turns` was last run near `7f70b17`, before turns were rewritten. With 2,000 answers in progress, a stop took at most 31 ms, and a takeover 757 ms after a kill and 4,229 ms after a freeze.

## Beside Redis and NATS

Each row is one run of 10 s at 60,000 messages a second over 1.2M held channels, near `e4e7b08`.

| Cores | System | Median | p99 | CPU for a message |
|---|---|---|---|---|
| 22 | Runnel, 40 nodes | 7.5 ms | 12.7 ms | 176 µs |
| 22 | Redis 7.0, 16 shards | 19.2 ms | 33.9 ms | 186 µs |
| 8 | Runnel, 3 nodes | 8.3 ms | 12.2 ms | 60 µs |
| 8 | Redis 7.0, 8 shards | 131 ms | 526 ms | 126 µs |
| 8 | NATS JetStream 2.15 | 3,985 ms | 9,502 ms | 198 µs |

On 8 cores, Redis and NATS sustained only 30,000 a second, so their waits there measure a growing queue. Redis had the lower median at up to 20,000 a second, and the lower p99 at 20,000 and 30,000.
Neither fences a holder or expires channels in this test, and this Redis cannot fail over. [The comparison's page](../bench/compare/README.md) has the whole method.
