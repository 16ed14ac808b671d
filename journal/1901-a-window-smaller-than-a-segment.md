# A window smaller than a segment

## The problem

In the second [power cut on six machines](1900-tokens-on-forty-machines.md), most channels went on after 0.8 to 1 s. But 2 of the 5 load machines each had about 2,300 messages a second
stalled, for 30 and for 53 s, and 29,501 sends were given up. The longer stall ended at the very moment at which the load did. No answer was wrong.

## Wrong guesses

| Guess | What spoke against it |
|---|---|
| A shard without a leader | The other three load machines used all shards without trouble. |
| A wrong route in the generator | One shard had 1,500 messages a second from each machine. The figures fitted one busy agent's calls to one node instead, and so did the 600 missing reattaches. |
| Retransmission timeouts, since 255 times 208 ms is 53 s | Nothing was retransmitted when the stall ended. |
| A lost wake-up in the node's poller | Both nodes changed their number of workers during the stall, which queues every connection anew. |

## The cause

The machines' packets may have 60,000 B, so a segment grows to half of the largest window that the receiver has offered, up to 59,948 B. Linux later shrinks that window if the
packets that arrive are small for the memory that they take. A sender that then has a whole segment queued, as an agent has when it repeats its calls after a failover, sends nothing.
It waits for its probe timer of at least 200 ms, and each incoming packet restarts that. So the calls wait until the connection's deliveries pause. No ping timeout helps, because the node is never silent.

The sockets were not recorded during the stall itself, so this is inferred from the following.

| Trial | Segments as the link allows | Segments of at most 8,960 B |
|---|---|---|
| The same load on six machines, one run each, with all sockets read every 10 s: least window, in segments | 0.84, and under 1 in 18 readings | 2.4 |
| Two sockets and a local tunnel with packets of 60,000 B, 250 connections: the same | 1.10 | 6.1 |
| The same with a receive buffer of 32 KiB: a burst of 150 kB beside a delivery every 2 ms | Stuck for the whole 1.5 s, 5 times of 5 | Arrived, 5 times of 5 |
| Six machines: the nodes' CPU for a message, and their machines' | 16.2 and 31.8 µs | 16.1 and 32.2 µs |

## The choice

| Option | |
|---|---|
| Nothing, since real networks have packets of at most 9,000 B | Loopback has 65,536 B, and is what a client on a node's own machine uses. |
| A fixed, large receive buffer | That turns off the system's tuning, and is capped by a setting that few operators raise. |
| **`TCP_MAXSEG` on the node's listener** | One call covers both directions, every client and all links between nodes. It changes nothing on Ethernet. |

[An earlier stall on loopback](1701-stalls-at-the-peak.md) also lasted until the load ended, and was never explained. It may have been this. On loopback I got the window down to only 1.36 segments.
The HTTP port has no such limit.
