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
