# A generator for 3M messages a second

## The problem

`runnel bench` filled its 10 cores at about 360,000 messages a second. A profile gave 17 µs of each message to the client library, 7 to the kernel
and 3.6 to the benchmark. Streamed answers need 3M, which leaves 3.3 µs for a message. A C program had offered that much for 1.1 µs a message, but it
checked no content, retried nothing, and ended when a leader moved.

## The roofline

300 agents on three nodes have 900 connections. A write and a read cost about 9 µs together, so serving each connection every 2 ms takes 4 cores
whatever the rate. That leaves 2 µs for a message at 3M.

## Options

| Option | Numbers | Verdict |
|---|---|---|
| Make the library fast enough | About 100,000 a core after [1481](1481-merged-commits.md) and [1482](1482-a-cheaper-client.md) | Needed too, but not enough |
| Keep the C program | 3.5M | No faults, no checks, and a second report |
| A second, small client in Rust, with `prost` | The table below | Chosen |
| The same with hand-written encoding | Not built. `prost` and `Bytes` had about 15% of a profile, and the kernel 40%. | The goal was met without it |

This is `tokens` against the prototype, on a 32-core EPYC machine, in three runs with steps of 4 s. The host took at most 0.5 cores.

| Offered | Delivered | The generator's lag, p99 in ms | Whole p99 in ms |
|---|---|---|---|
| 2M | 2.00M | 3.3, 3.3, 3.1 | 11.9, 12.5, 11.4 |
| 3M | 3.00M | 9.2, 8.1, 7.2 | 28, 26, 22 |
| 4M | 3.96M to 3.98M | 214, 38, 21 | 293, 104, 61 |

So a message costs 2.5 µs at the ceiling, which is over twice the C program's cost. That program saw a p99 of 9 ms at 2M and 10 ms at 3M, under an even
load without bursts. **At 3M a good part of the latency is therefore the generator's own.** The generator always shows full cores from about 2M on, because it spends
spare time on smaller batches. Judge it by its lag.

## Choices within it

- **One right value for each answer.** A message gets its number only when it is written, and a refused send gives its number to the next. So send n must
  be at seq n + 1, and a channel's audit is four counters. The library's audit allows for unknown outcomes, and keeps a queue for each channel.
- **The scheduled time travels in the body,** masked and covered by the body's check. Nothing is remembered between a send's answer and its delivery.
- **Refusals are retried.** Counting them as failures would have been simpler, but the backlog after a failover can cause some, and the stall would then read as infinite.
- **What is in flight is bounded in scheduled time,** at 500 ms for each session. I considered three bounds by count, and built none. A bound for a thread lets a paused
  node starve the other shards. A bound for a connection allows 3.7M calls, which a slow broker needs 15 s to finish. A bound for a session throttles a fast stream of a quiet agent.
  Offered three times what its nodes carried for 8 s, a whole run took 18 s.
- **Streams are a way to pick a channel,** not a timer for each. Both generators use it, so `--set generator=library` offers the same load. Each place in the set of streams keeps
  its pace. Had each answer drawn its own, slow answers would last longer and pull the mean down. The price is that a stream's gaps are exponential, and not even.

## What went wrong

- The first preload attached and sent at once, on different connections. Runnel does not mind, but the prototype delivers nothing that was sent before an attach. It now takes two passes.
- I expected `/proc/net/dev` to give the run's bytes. On a shared machine it has everybody's, so the run takes a network namespace where it may.

## Kafka was faster than we had measured

Its load stopped at the first rate that it did not hold, which had given 1.2M. With `compare/kafka/run`, one run for each setting, and steps of 5 s, its p99 in ms was:

| Producers and partitions; linger; requests in flight | 1M | 1.3M | 1.6M | 2M |
|---|---|---|---|---|
| 12; 5 ms; 2 | 122 | 75 | 1,597 | 81 |
| 6; 10 ms; 2 | 44 | 46 | 1,466 | not reached |
| 12; 15 ms; 1 | 46 | 46 | 1,573 | **49** |

The third step stalled under every setting, while the Java load used twice its usual CPU. I did not find the cause. At 2M the brokers used 3.4 of their 22 cores, so **Kafka's
ceiling is above 2M, and has not been measured.** The last row is now the default, and a run goes on past one bad step.
