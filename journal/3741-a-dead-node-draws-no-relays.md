# A dead node draws no relays

**How it showed.** One of three nodes was killed beside 10,000 clients. Each tried relays to it, so the survivors' open files rose from 10,030 to about 15,000 and stayed above 13,000.
They refused connections, and deliveries were seconds late. [243](243-relays.md) had only made the attempts few for each client.

| Option | Result |
|---|---|
| The relay refuses at once, and says when to try again | Each client still pays a handshake or two, just when it opens its shards again. Not built. |
| No relays to a node that leads nothing | A client would miss the routes of a hidden node that wins an election. Not built. |
| Nodes exchange whom they hear, and one says that a node is dead | It changes heartbeats, and in a large cluster most nodes know nothing of the dead one. Not built. |
| **Each node tells its clients which peers it does not hear, and the client combines that** | One small event for each connection |

A node serves nothing unless another node of one of its shards hears it, so the client holds back only while all of those deny it.

All runs had development builds, with the nodes and four load processes on eight cores. Each row is one run.

| 10,000 clients | Slowest delivery | Survivors' files after 3 s; 6 s | Stolen CPU in about 40 s |
|---|---|---|---|
| Before | 4.7 s | 14,994; 14,707 | 8.8 s |
| With the event | 2.0 s | 11,557; 10,030 | 6.6 s |
| Also no quick redials of a node that is down | 1.15 s | 12,260; 10,030 | 2.3 s |
| **Also a broken link is told while the node itself is late** | 1.2 s | 10,029; 10,030 | 7.4 s |

The steal differs, so each step's own gain is uncertain. The scenario `crowd-failover`, with 3,000 clients, had a slowest delivery of 334 ms.

**What failed.** The first version stopped counting a node's absence while it was down, so that its direct path would have a head start on its return. That also stopped the pings
which find the other connections silent. A client that was cut off from two nodes then believed an old list of one of them, and
`a_client_is_served_through_two_relays_if_its_only_node_cannot_reach_the_leader` failed. Now only the attempt itself is left out.

**Limits.** A client that has no connection to some neighbour of the dead node still tries relays, as one may that uses few shards of a large cluster. So does
a client behind a load balancer, twice, before the news comes.

**Two scripts depend on their seed.** The event shifts the simulator's random draws, which showed this. With the event switched off,
`a_node_that_restarts_does_not_take_its_time_from_one_whose_two_clocks_have_run_away` fails for 3 of 16 seeds, and
`status_names_a_shard_for_as_long_as_a_very_slow_disk_holds_up_its_failover` for 3 of 6. With it, 4 of 16 and 3 of 6 fail. The first has not been traced. The second was [a bug in status](3744-a-new-leader-hid-a-long-election.md).
