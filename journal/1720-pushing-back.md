# 1720. Pushing back in an overload

**The problem.** Three nodes that got twice what they could carry had medians of 15 s, and had not recovered 12 s after the load fell. Calls queued in sockets, where they could only end as unknown.
After 2 s of that, a node refused every send alike, each at the cost of reading it, and the clients kept all of them to try again.

**The roofline.** If nothing is refused, 15 s at twice the capacity leave 15 s of work, which takes 22 s to clear beside a third. To be normal within 2 s, at most 1.3 s of work may wait, in all queues together.
So the excess must be refused or never sent, and the only place where that costs the nodes nothing is the client.

| Option | Verdict |
|---|---|
| Refuse sooner on the node | Not built. A refused send is still read, routed and answered, and takes its channel's pipeline with it. |
| A window in the client, steered by delay as in TCP Vegas | Not built. It can't tell a slow disk or a far node from a queue, and would turn either into refusals. |
| Refuse any send that has waited 500 ms in the client | Not built. It breaks a program that sends 100,000 messages and then awaits them all, and every failover. |
| **The node says `slow_down` to its heaviest subjects; the client shrinks a window, lets channels take turns, and refuses early only once its backlog has grown for 2 s** | Chosen |

The node counts bytes for each read of a socket, and only while it is behind, so a message costs nothing more. The light generator had its own copy of the throttle. It now runs the library's.

**Figures.** `runnel bench scenarios/overload.toml`, shortened, on a 32-core EPYC with under 0.03 cores stolen, one run each. With a rising load these nodes levelled off at about 700k a second.

| Run, at 1.2M and then 200k | Delivered: mean, worst second | p99 normal after | Sends that the nodes refused |
|---|---|---|---|
| 60 agents, 12 s | 750k, 537k | 2 s | 0 |
| 300 agents, 9 s | 769k, 665k | 3 s | 679k |
| Half of the channels in one shard, 9 s | 655k, 564k | 4 s | 0 |

Later, three runs each, alternately, with 10 s of overload and nothing stolen. The new build has the round's other speed-ups too, so it was offered more, and its higher rate is not this change's.

| | `a771935f`, at 1.4M and then 233k | New, at 1.96M and then 326k |
|---|---|---|
| Delivered in the overload, mean | 775k, 904k, 922k | 1,508k, 1,522k, 1,469k |
| Its worst second | 451k, 744k, 806k | 1,303k, 1,397k, 1,321k |
| p99 after the fall | Still 1.3 to 2 s in the eighth second | 15 to 20 ms in the second second |
| Sends that the nodes refused | 641k to 678k | 0 |
| Sends that failed, all of them refused | 0.8M to 1.2M | 4.0M to 4.4M |

With a rising load, the new build kept a p99 under 100 ms up to 1.13M a second, so that overload was 1.7 times its capacity. The worst second is 115% of that, and 86% of its own run's mean.
The scenario's rate was then raised to 1.15M. The price of the quick recovery is that more sends are refused: a queue of 10 s stores some of them late.

In Python, awaiting `room` before each send first cut 67,000 sends a second to 16,000, because each wait ended the batch. It now ends at once if there is room, which gave 47,000 against 64,000. Those are single runs of a development build on a busy machine.

**What I got wrong.** I expected the window to be the hard part, and to leave cores idle. The nodes used 5.7 to 5.9 of their 6 cores throughout. The rate falls late in the overload at full CPU, so a message costs more then.
