# Any node relays a client's connection

## The problem

A client dialled each leader at its advertised address, and had no other way to it. With its packets to one of three nodes dropped, it could not
send to 20 of 60 shards, for as long as that lasted. A node that restarted with a new IP address did the same to every client until DNS caught up, and
40 sends failed in 25 s. Behind a load balancer, with the nodes' own addresses closed, a client reached only the node that the balancer had picked.

[Entry 086](086-direct-or-relayed.md) chose direct connections because they take fewer packets. That stands, and a relay is only the fallback.

## What a relay is

These options were compared by reasoning. Only the last was built.

| Option | Why not |
|---|---|
| Forward each call over the links between nodes | A client's megabytes would queue in front of heartbeats. The engine would need a second kind of connection, with its own holds, credit and back-pressure. |
| A blind tunnel, with TLS from the client to the target | The relay would dial for anyone, because it could not see a token. With TLS, each client would need TLS inside TLS. Without, the tunnel could carry a node's preamble from a member's IP address. |
| Let the client redial the balancer until it lands on the right node | It needs no change to the broker, but takes about 40 dials for each of 40 nodes, and does nothing for a firewall or stale DNS. |
| **One field in `Hello`, and then a copy of the bytes** | Chosen. |

The relay checks the `Hello` as it would any other, so tokens, the limits on strangers and the connection limit apply with no new code. It then
gives the socket to threads of its own, which reuse the engine's `Link`. The target sees an ordinary client, so sessions, fencing and leases needed no change at all.
The price is that the relay decrypts and encrypts again. It can read the messages, but nodes already trust each other in all things.

## Two things that the first plan lacked

**A relay that dials the target's name does not cure stale DNS,** because the nodes' DNS is as stale as the client's. But the restarted node dials its peers, so
they know its new IP address. A relay tries the advertised address first, and 250 ms later the address of its link with the advertised port. It believes neither
until the target's own `Welcome` has come.

**One hop does not keep promise 11.** Suppose the client reaches only C, C reaches B, and the leader A reaches only B. B and C are a majority that the client's node can reach, and
A has no reason to step down. So a relay that cannot reach the target asks up to two of the target's neighbours, and a hop count ends it there. This also
covers a large cluster with stale DNS, where only about four nodes have a link to the restarted one.

## When the client tries a relay

The simple rule is to try a relay once the direct connection has been given up. We built that and the rule that won, which tries a relay while a ping is still unanswered.
The loser is one line of `sweep_relays` (`may_relay = present.is_none()`). These are the longest times from a send to its delivery over the plays of
`cargo test -p runnel-sim --test simulation relays::`, in simulated time, so they do not depend on the machine:

| Fault | After giving up | While the ping is unanswered |
|---|---|---|
| The client is cut off from the leader | 4.75 s | 1.75 s |
| It is cut off from two nodes, and needs two relays | 4.77 s | 2.27 s |
| An idle holder is cut off from two nodes | 8.51 s | 5.51 s |
| A relay that has only just taken over is killed | 0.03 s | 0.50 s |
| It is frozen or loses power | 4.50 s | 4.50 s |
| It is cut off from the other nodes | 4.50 s | 5.75 s |

The faster rule has a danger. A large message on a slow uplink keeps the ping waiting too, and if every silence began the upload again, it would never end. So a
relay replaces a silent connection at most once in 5 s. That is why a relay that fails straight after taking over is replaced no faster than under the simple rule. The simulator does not model the
250 ms between a relay's attempts, so two real relays take that much longer.

We did not reach the second that we aimed for. A connection that owes an answer is pinged only after 1 s, and a shorter wait would have every client
open new connections whenever a node is slow for a moment. An idle holder notices only at its next keep-alive.

**A dead node must not cost the living ones.** A client cannot tell a dead node from one that is hidden from it, and each attempt is a TLS handshake at the relay and up to two more at
its neighbours. So no relay is tried for a node that was reached directly until it has been missing for two sweeps, and once another node leads, only ten are tried in the first minute.
A client behind a balancer does not wait, since its direct path is known to be useless.

## What went wrong on the way

The client first pinged its other connections only when it was allowed to replace the silent one. When a relay lost power within those 5 s, the client kept
choosing that same node as its next relay, because the idle connection to it still looked healthy. A script caught this, and the pings now go out either way.

One older script checks that a node is not handed its shards back while clients cannot reach it. Relays made its clients reach the node, so it now
blocks their relays too. A new script checks that the node does lead again, and serves them, when relays work.

## Limits

The cost of a relay in latency and CPU has not been measured. A relay needs to open a TCP connection to the target or to one of its neighbours, so a link
that only the target can dial is not enough. A client that can reach just one node of many must have that node among its servers, or it finds it only by trying the members in turn.
