# HTTP as a client

**The problem.** The Durable Streams protocol has to be served from every node, and its clients don't follow redirects reliably.

| Option | Why not, or why |
|---|---|
| Proxy each request to the leader's HTTP port | Nodes don't know each other's, and a failover would end every request in it as unknown. |
| Speak HTTP in the engine | It would put parsing and slow callers on the thread that commits. |
| **One ordinary client in each node** | It finds leaders, and its session makes a retry take effect once. The three outcomes map to statuses as they are. |

These were not measured against each other. That client has the node's rights, so a handler gets its channel only by naming the action
that the caller's token must grant.

The figures below are from a test build on a shared machine with a load of 40 to 110 on 32 cores, so only their ratios mean anything.

**Tokens.** A signature is verified once and remembered, while expiry and key are checked each time. For 32,000 POSTs of 100 bytes on 64
TLS connections, the HTTP threads took 130 to 167 µs for each, and 227 to 252 µs when every one was verified, in three alternating runs.

**Requests that overtake each other.** The published `IdempotentProducer` has several under way. It sent 2,000 single appends through a
proxy that gives each to the next of three nodes. Each pair of rows ran at about the same time, twice.

| One that comes too early | Answers of 409 | Time |
|---|---|---|
| Is refused, and the client sorts it out | 1,787 and 1,961 | 7.8 and 8.4 s |
| Is tried again after pauses of 2 to 350 ms | 0 | 21.8 and 18.6 s |
| Is refused | 1,971 and 1,982 | 16.0 and 13.9 s |
| **Follows the channel until it has grown, and is tried again** | 0 | 9.9 and 8.3 s |

The pauses came first, in 33f8e84, and passed their test. That they would help was a wrong guess: they were slower than doing nothing,
probably since whoever sleeps sends those behind it into longer pauses. A queue in the node was not tried, for it would not see
the requests that went to other nodes.

**Caches.** The protocol suggests `public, max-age=60`. A channel can be deleted and made again within that minute, and tokens differ, so
answers are `private, no-cache`, with an ETag that has the life in it. That gives up collapsing readers in a CDN.

**Origins.** To withhold the CORS headers would hide the answer and still let a form's POST through. So a foreign origin is refused
before anything is done. The suite wants a 2xx for a preflight from `example.com`: it gets one, without its origin in it.

**A native message in a JSON stream.** To refuse it would put a parser on the path of every send, and to skip it would lose it silently.
It reads as one string.

**Floods.** 2,000 GETs of 1 MB at once on one node, and then as many POSTs, took it to between 411 and 536 MiB in five runs. 1,640 to 1,835 of
the POSTs got 503, and up to 532 of the GETs were cut. Small appends beside them all succeeded, but took up to 1.5 s, since they
share that one client's connections.
