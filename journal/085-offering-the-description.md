# With many clients, a new description is offered and not sent

## The problem

We expected 200 nodes to break first at founding, at a storm of connections, or in 2.4M sessions. Founding took 5 s, and a node with
3,000 connections and a two-hundredth of ten times Tidewell served at a p99 of 17 ms. What broke was `runnel topic create`.

Every node sent every new description to every client. With 800 shards that is about 17 KB, copied and encoded 3,000 times in one turn.
On 200 nodes it would be 600,000 copies, of which each client needs one. A join, a drain and each lull in their moves do the same.

## Options

1. **Send it to all,** as at `3889e17`.
2. **Spread the sending over seconds.** That hides the stall, and still moves 10 GB and decodes it. Not built.
3. **Let a client subscribe at a few nodes.** It must then notice that those are behind, cut off or removed. Not built.
4. **Offer the version** ahead of the next event that a connection gets anyway. The client asks one node.

Six nodes with 800 shards and 3,000 agents, 6,000 messages a second, and one topic created. One run each on a shared and busy machine:

| | That second's p99 | Bytes in the next 3 s | Nodes' memory |
|---|---|---|---|
| Sent to all | 1,147 ms, and 422 in the next | 378 MB | 462 to 733 MiB |
| Offered (`9e66a3b`) | 86 ms | 114 MB | 447 to 455 MiB |

Each of the six was asked by 500 clients. Of 200, each is asked by 15.

## The choice

Offers, where clients times shards is over 32,768. An offer costs no packet. The price is that an idle client hears only with its next
pong, up to 5 s later, and in a small cluster its few nodes could all be gone by then. There the description is still sent at once, which is at most about a megabyte.
