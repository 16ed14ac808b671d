# A throttle without trees

## The problem

Once a node says `slow_down`, every send passes the client's throttle. That kept each send in two B-trees, one by id and one by round. A generator has 7,200 throttles, so their nodes were seldom in a cache.
In an overload at 3M a second they took 2.5 of the generator's 10 cores, and it could no longer keep its schedule.

## The options

| | |
|---|---|
| A heap of rounds beside a hash map | Not built. It still misses the cache several times for each send. |
| A queue for each round | Not built. A runaway channel has a round for each send, and so an allocation for each. |
| **One queue by id, with a list through it for each round** | Adding and releasing take constant time. A channel's previous send is sought from the newest backwards. |

Sends that a shard has refused come back in any order, and stay in a tree. The order of release is the same as before, which a property test checks against a model.

## Measured

These are single runs of `tokens` at 3M a second, on two machines of one kind. Both were overloaded throughout, because of [the disk](4321-the-disk-is-a-cache-up-to-7-gb.md). The host took 1.35 cores in the first and 0.03 in the second, which favours the second.

| | Trees | Queue |
|---|---|---|
| The throttle's functions in a profile, in cores | 2.5 | 1.3 |
| The whole generator, in cores | 8.9 | 6.8 |
| Its lag: mean; slowest 1%, in ms | 21; 245 | 5; 50 |
| Delivered a second | 2.30M | 2.35M |

So the generator no longer feeds the overload, but that did not end it. What is left are two misses for each send: its channel's previous one, and the end of its round.

At 2.5M all three nodes were stopped with `SIGSTOP`. After 150 ms the next second's p99 was 32 ms again. After 400 ms it stayed over 1 s for five seconds, and was 117 ms in the eighth, with up to 2.9 cores stolen. No send failed.
That was not run with the trees.

## What is left

The libraries also set a timer for each waiting send, in a tree of their own. The 462 MiB of [4230](4230-the-check-of-relief-and-scattered-replicas.md) were not traced. By reading, `max_queued_bytes` counts only bodies and headers, and what else a call takes is bounded by `max_queued_calls`.
