# What a loan costs

## The problem

`pool` has a target of 50 ms for the worst window's p99, and its first run on a quiet machine had 108. Each node's engine thread was
fully busy, and the counters said with what. Nearly every message was read back from disk moments after it had been written, and seven in ten had their
channel's record looked up in the index, on all three nodes.

## Options

32 s of `pool` with one kill of five agents, on a 32-core EPYC machine of its own. One run for each figure.

| | p50 | Worst-window p99 | CPU for a message | Largest node |
|---|---|---|---|---|
| As it was (`89257eb`); the second run had `top` beside it | 42, 34 ms | 108, 139 ms | 235, 215 µs | 401, 371 MiB |
| 1. As it was, with 48 shards and not 120 (20 s) | 27 ms | 111 ms | 223 µs | 329 MiB |
| 2. The leader keeps the newest 256 KiB of a shard's waiting messages, and goes through its pools more cheaply | 20 ms | 35 ms | 185 µs | 418 MiB |
| 3. That, and unheld channels get a quarter of the cache while there are pools, not a 32nd | 20 ms | 35 ms | 141 µs | 493 MiB |

The last two are of `c89c071`, on another machine of that kind, and the second is the third with `--cache-bytes 128MiB`.

## The choice

2 and 3. I had taken the lookups for the cause of the tail, and was wrong: they run beside the sync, and cost only CPU. The read cost two
hand-overs between threads and a further turn for each message. The third stays because it saves a quarter of the CPU, within the same bound on memory.

A channel could be offered when its send is proposed, and not when it is applied. That would hide the offer's round trip, but the record
may not be loaded by then. With the target met it was not built.

**Not mended.** On a machine so overloaded that it delivered two thirds of the load, the old broker made six offers for each loan. An offer is
repeated after 200 ms, and a member that says it has room is offered more than it can take. That is wasted work when there is least to spare.

## A seed that failed

With the new timing, seed 2000530 offered a channel 1.55 s after its holder had gone, where 1.73 s were owed. The wait was counted in the log's time,
which leaps ahead when a node finds that its wall clock was behind. Counting from the clock's later bound, as suspensions do, would not have helped:
that bound trusts a wall clock that is nearly right. An absence is now timed by the monotonic clock (`5a445c7`).
