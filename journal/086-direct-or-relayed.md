# Agent servers keep talking to leaders directly

## The problem

With 3,000 agent servers and 200 nodes a connection carries one message a second, and nothing shares a packet. A message is then five
packets with data (send, answer, delivery, commit, answer) and three bare acknowledgments. Between virtual machines a packet had cost
36 µs, so they are most of the CPU. Should each agent server talk to one node, which passes its calls on?

## The numbers

A relay's legs are connections at other rates, so we measured those rates with the real broker instead of building one. Six nodes with
3,000 messages a second each, `scaling` under `scripts/rehearse`, one run each. These are counts, but a busy machine lowers them a little.

| Connections for each node | Messages a second on each | Packets for a message | Stands for |
|---|---|---|---|
| 3,000 | 1 | 8.4 | Direct |
| 1,000 | 3 | 8.0 | |
| 100 | 30 | 5.8 | A node's links to 200 others, which carry calls both ways |
| 16 | 190 | 3.7 | A node's own 15 agent servers |

About 0.7 of each figure is replication. Counting each end of a packet that is on a node:

- **Direct:** 7.7 + 2 × 0.7 = **9.1**.
- **Through one node:** 3.0 to the relay, 2 × 5.1 from there to the leader, and 1.4 = **14.6**, and one more hop each way.
- **Through two,** on a grid of 14 by 14, on paper: three legs of about 3.0, two of them with both ends on nodes, and 1.4 = **16**.

We had guessed that a relay would win. But 200 nodes have 20,000 pairs, and at 30 messages a second a pair shares little more than a
client does. Letting each leg gather for 20 ms would change that, and would spend most of the 100 ms.

## The choice

Direct. A relay would save the agent servers five packets in eight, cost the nodes 60% more, and make a node's failure every shard's
business. The cost of a message is level from about 1,000 agent servers on, so the design does not get worse beyond this size. What grows
is the connections: one for each agent server on each node.
