# Tokens are verified on a thread of their own, and a connection's asking is counted

## The problem

Anyone who can connect can make a node check a signature. On the engine's thread that would delay every message and heartbeat.
CPU time of one thread, in a `dev` build on a busy machine, three runs of a loop over one Ed25519 token:

| Grants | Token | Verifying it | Checking a send against its last grant |
|---|---|---|---|
| 2 | 352 bytes | 45, 45, 53 µs | 13, 13, 15 ns |
| 64 | 4,733 bytes | 89, 88, 117 µs | 378, 365, 403 ns |

So 20,000 forgeries a second would take the whole engine, and 10,000 honest clients that come back at once would stop it for half a second,
which is longer than a lease.

## Options

1. Verify on the engine, with a budget for each turn. Simple, but a flood always takes its budget, and core would need cryptography.
2. Verify with the TLS handshake. The token comes after that, and renewals would need something else anyway.
3. A thread of its own, with bounded queues. A `Hello` then takes a detour, and what follows it must wait.

Only the third was built. The same thread re-reads the keys, so no verdict can overtake the news that its key has gone. Renewals have their
own queue, or strangers could keep good clients from renewing until they expired. The check of a call stays a scan of the grants, with one more
lookup of the connection, and a node without keys tests a flag instead. We did not measure what that does to a whole benchmark.

## What a connection may ask

Sends were bounded by the log, and pages by their turns. Reattaches, retries and queries could queue without limit, and one frame could ask
for a hundred thousand statuses. Each connection now counts its holds, its waiting queries, and its costly questions in the present second.

- A retry can't be refused, so at twice the limit the connection is closed instead.
- A failover can bring all of a client's holds to one node. With one limit for `attach` and `reattach`, a fault would cost a client near it its
  holds. With none for `reattach`, opening the shard again would get round it. So `reattach` has four times the room.
- `list` is not counted as a question. An honest listing of a million channels is thousands of pages, and a refusal would end it. It keeps its
  four turns at the disk, so a flood of them costs what a listing does, for as long as it goes on.
