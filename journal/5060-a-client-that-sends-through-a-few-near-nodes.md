# A client that sends through a few near nodes

**Problem.** On [forty machines](4020-where-the-time-goes-on-forty-machines.md) the tunnels take more CPU than Runnel, and seven of eight packets are clients'. An echo of 43,000 writes a second
from each machine had a median of 27 ms over 40 hosts, and 4.5 ms over 4. Gateways would cut packets and pairs of machines, and add two crossings to each way of a message.

**Choice.** It is not kept. On forty machines it gains no more than [spaced writes](5101-writes-are-spaced-while-packets-queue.md), unless a host's agents share their connections, and its tail is longer.
It costs quiet chat up to 4 ms and a failover up to 0.8 s, and on one machine it loses on every wait.

## The trial

It is in `d2b902c4`, where `crates/near/src/lib.rs` lists its variables. A client keeps a logical connection to each node, with its bytes and TLS unchanged, and carries them as frames on K **trunks**.
The members are cut into K runs of neighbouring ids, and a host uses one gateway in each. A gateway keeps its own streams, and forwards the rest on one trunk to each node of its group, which serves both directions.

- One more thread in each process reads and writes all trunks. Workers read and write streams in memory, and learn of news from a list, so a frame costs no system call.
- Each stream has a window of 512 KiB from end to end. That bounds a gateway's buffers, and a slow stream blocks no other.
- A trunk that closes, or is silent for 800 ms, ends all its streams. For 5 s new streams take one of two spares in the group. They do not move back, and if all three are gone the group is out of reach.
- Trunks use Reno, for the reason of [4021](4021-bbr-starved-the-links-between-nodes.md). Direct clients keep the system's choice, so that is part of any difference.

These are counted, for 40 nodes and 30 hosts with 10 agents each:

| | Pairs of machines with clients' traffic | Connections | Most writes a second from a host, every 2 ms; every 5 |
|---|---|---|---|
| Direct | 1,200 | 12,000 | 200,000; 80,000. Measured: 34,000 |
| K = 1 | 30 + 735 | 300 + 735 | 5,000; 2,000 |
| K = 6 | 180 + 114 | 1,800 + 114 | 30,000; 12,000 |
| K = 6, and a host's agents share trunks | 180 + 114 | 180 + 114 | 3,000; 1,200 |

So the grid cuts pairs, but at 2 ms it hardly cuts packets unless agents share trunks. Sharing stands for one large client or a proxy on each host, and flatters ten separate processes.

## On one machine

Nine nodes with TLS and their folders in memory shared 3 cores, and the generator had one. Its 20 agents stood for 6 hosts. The build had no link-time optimisation.
**The machine had a load of 45 to 145 from other work, and the nodes nearly filled their cores under tokens, so trust the packets more than the waits or the CPU.**
The host took up to 0.45 cores, and mostly under 0.15. No run had a violation, a failed send or a message that never came. Packets are all TCP segments, with those of replication.

`tokens-fleet` at `--scale 0.02` is 60,000 messages a second. These are three alternating rounds of 8 s, with a tick of 2 ms. The interval is that of both kinds of trunk.

| | Packets a second, in thousands | p50, ms | p99, ms | Nodes' CPU, µs a message | The generator's |
|---|---|---|---|---|---|
| Direct | 67; 60; 85 | 18; 21; 11 | 62; 103; 49 | 33; 29; 42 | 9.6; 7.7; 11.9 |
| K = 3, no interval | 65; 89; 84 | 21; 14; 14 | 60; 31; 27 | 40; 42; 45 | 9.4; 9.3; 10.5 |
| K = 3, 2 ms | 59; 52; 68 | 22; 25; 17 | 49; 65; 29 | 42; 35; 45 | 9.6; 9.0; 10.4 |
| K = 3, 5 ms | 36; 43; 42 | 28; 20; 21 | 93; 42; 60 | 39; 44; 44 | 9.2; 9.1; 9.3 |
| K = 1, 2 ms | 47; 55; 55 | 23; 19; 19 | 55; 46; 51 | 40; 46; 44 | 7.6; 8.8; 8.5 |
| K = 3, 2 ms, shared | 35; 38; 45 | 23; 21; 16 | 50; 39; 32 | 33; 46; 44 | 6.7; 9.9; 8.8 |

An earlier and calmer pair had a median of 9.7 ms direct and 13.6 with K = 3 and no interval, and a p99 of 22 and 34.
Without an interval nothing is saved, since the second hop adds the packets that the first one gathers. Nine nodes let a trunk gather three streams, where forty let it gather seven.

`tidewell` at `--scale 0.02` is 1,200 messages a second through the library. These are three alternating rounds of 6 s. Most of the nodes' CPU is that of being idle.

| | Packets a second, in thousands | p50, ms | p99, ms | Nodes' CPU, µs a message | The generator's |
|---|---|---|---|---|---|
| Direct | 16.4; 16.3; 16.5 | 1.5; 1.0; 0.8 | 5.7; 5.1; 4.9 | 1,228; 1,142; 1,069 | 218; 208; 190 |
| K = 3, no interval | 19.6; 19.9; 19.7 | 1.8; 1.2; 1.2 | 36; 6.6; 5.3 | 1,344; 1,207; 1,219 | 260; 215; 225 |
| K = 3, 2 ms | 19.4; 19.1; 19.3 | 2.1; 2.3; 1.7 | 8.1; 20; 6.4 | 1,429; 1,406; 1,285 | 260; 268; 239 |
| K = 3, 5 ms | 18.2; 17.9; 17.8 | 4.9; 5.7; 5.2 | 14; 15; 39 | 1,446; 1,556; 1,434 | 254; 287; 268 |

**Quiet chat gains nothing.** It has 10 to 20% more packets, and waits 0.3, 1 or 4 ms longer. A real network adds one round trip to that.

The longest wait through a fault, in ms, is from one run each, with intervals of 2 ms and tokens at half the rate. The light generator waits 200 ms before it dials again.

| | A node is killed | One is paused for 3 s | A zone is killed |
|---|---|---|---|
| Tokens, direct | 75 | 340 | 89 |
| Tokens, K = 3 | 358 | 1,155 | 336 |
| Tokens, K = 1 | 322 | 1,147 | 87 |
| `tidewell`, direct | 8 | 297 | 28 |
| `tidewell`, K = 3 | 69 | 856 | 166 |

**A silent gateway adds 0.55 to 0.8 s,** and stalls its clients' traffic with healthy nodes too. The nodes elect around a silent leader in 0.3 s, while a trunk is given 800 ms.

It also passed with workers shuffled, with messages of 600 KB, which exceed the window, and with three parts against nodes that have host names. Cuts of the network were not tried.

## On forty machines

These are one run each of 20 s at 3M a second, on the same machines, with 0.33 to 0.45 cores stolen from the mean node. The last row is of a run with `--no-packing` and [turns of 5 s](5100-between-a-proposal-and-its-commit.md#method) there. No zone was lost, and `tidewell` was not run.

| The intervals of clients' trunks, and of nodes' | p50, ms | p99 | The median node's p99 | An echo beside it | A node's tunnel, in cores | Its trunks' thread |
|---|---|---|---|---|---|---|
| Direct | 62 | 277 | 179 | 14.5 | 1.21 | |
| K = 6; 4 and 2 ms | 45 | 285 | 137 | 4.2 | 1.01 | 0.21 |
| K = 6, shared; 2 and 2 ms | 37 | 290 | 198 | 3.5 | 0.88 | 0.15 |
| K = 1; 3 and 4 ms | 53 | 7,978, and 139,689 sends failed | 7,898 | 4.8 | 1.03 | 0.19 |
| Direct, with spaced writes | 45 | 151 | 97 | 8.4 | 1.15 | |

The tunnels' queue goes, as the echo shows. But most of a message's bytes cross a node's tunnel twice more, and a slow machine now delays the messages that only pass through it. With K = 1 that was everything of its host's.
The reports of two machines of the load are missing from all rows but the second.

## What a product would take

- **Protocol.** Frames, windows and pings on the node's own port, offered in `Welcome`, with groups that follow the cluster's zones and members. A node must be able to tell a gateway's death from its client's,
  and whether a client's machine still acknowledges, as today's relays let it. The trial takes every end for a hang-up, and every pipe for acknowledged.
- **Clients.** The core can do the framing and the choice of gateways once. But TLS lies in the hosts, so Python, TypeScript and Go would each run TLS inside a stream, or else gateways must end TLS and be trusted.
- **Limits and authentication.** The trial's port admits anyone, and dials any address that it is given. A product needs a token on each trunk, nodes' certificates between nodes, only members as targets,
  limits on streams and buffers for each subject, and the client's true address in the audit log.
- **Upgrades.** Direct connections stay, for old nodes, old clients and quiet traffic. A node that drains must move its streams first, or each restart breaks connections to healthy nodes.
