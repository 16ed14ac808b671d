# A cheaper client

## The problem

A token that is sent, delivered and committed cost 17 µs in the Rust library and 7 in the kernel. The goal was 4 µs. The profile was flat: no function had more than 6%.

The bound is the light generator of [1480](1480-a-light-generator.md), which does the same encoding and system calls in 2.5 µs, with no futures, locks or deadlines.

## How it was measured

CPU time on a shared machine failed. Six builds, alternated three times, all lay between 8.2 and 12.9 µs, and one build's runs differed by more than the builds did. The machine has no
hardware counters. So the table counts instructions under Cachegrind, which repeats to 1%. The load is `examples/tokens.rs` with 100 streams of 80 tokens a second. Its batches
are small, so the figures include much of the runtime's cost for each wake-up. They leave out the kernel, cache misses and the price of atomic operations.

| Change, each on top of the last | Instructions for a token | Gain by itself |
|---|---|---|
| None | 29,000 | |
| [Merged commits](1481-merged-commits.md) | 22,100 | 24% |
| A call gets a timer only if a sweep finds it unanswered, or its deadline is within 1 s | 21,500 | 3% |
| Sessions in an array, calls in a queue, and waiters in a hash table, all in place of trees | 19,900 | 7% |
| A pipeline is looked up without cloning its channel's name | 19,600 | 2% |
| Calls are encoded by reference | 18,300 | 7% |
| A turn of the lock does less when there is no output | 17,300 | 6% |

The fourth change gains more than its instructions say. `memcmp` had 7% of the profile before it and under 1% after. The likely cause is that the default topic is an empty
slice with a dangling pointer, and a masked AVX-512 load from an unmapped page is very slow.

## The result

**4 µs was not reached.** With both clients in one process, a task for each reader and the system's allocator, the example took 8.3 to 10.1 µs on the busy machine, kernel included, where
the old client took 10.3 to 12.7 in the same rounds. That was before the last change.

In `tokens` against the prototype, one saturated core of that machine delivered 127,000, 157,000 and 96,000 tokens a second with all checks. In between, the old client delivered 102,000,
46,000 and 75,000.

## What is left

A token still takes six turns of the lock and five allocations: the body, the call, its pipeline, the hold's activity and its buffer. Copying large enums and `prost` take about
a fifth of the instructions. Halving the cost again needs an interface that takes many sends or gives many messages in one turn, which would change the public API.

My wrong guess was that the timers were a large part, since a tree's search stood high in the profile. They were 3%.
