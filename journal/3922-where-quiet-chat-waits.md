# Where a quiet chat's message waits

## The problem

The median of `dense` had risen from 3.5 ms to 6. The goals are 3.5 ms, a p99 of 8, 70 µs and 650 MB. **None is shown to be met, since `dense` was not run at full size.**

## The path

These are estimates from the settings, and from steps that were measured at 0.2 to 0.3 ms with 60 shards.

| Part | Mean | Floor |
|---|---|---|
| The clients' interval of 1 ms and the pass over their sockets, once each way | 1.5 ms | 0.2 |
| Four steps: propose, append, acknowledge, apply. Each waits for the spacing or the step before, and then runs. | 1.6 | 0.3 |
| A [frugal log](1662-filler-or-receipts.md) begins a batch every 1.6 ms | 0.7 | 0.15 |
| Its two syncs ([1450](1450-one-sync-for-each-batch.md)) | 1.0 | 0.3, in a recycled file |
| The generator, both ways | 0.5 to 1 | 0.2 |
| In all | 5.3 to 5.8 | About 1.2 |

The floor needs idle cores, since each shorter wait is paid for with more wake-ups, packets and syncs. A quarter of the CPU is already in sending and receiving.

## The options

The commit "Try ways to shorten quiet chat's wait, with switches and timers" has the switches, and `probe.py`, which changes them in running nodes. Three nodes with 18 shards shared six cores, with the data in memory.
Builds kept the other cores full. Each row has the least, the median and the most of separate seconds. *Inside* is the mean from a send's proposal to its delivery.

32,000 a second, six seconds each, in the development profile, with 0.04 to 0.07 cores stolen. Files were recycled, so no log was frugal. All but the first row have the pace off.

| | p50, ms | Median p99 | CPU, µs | Inside, ms |
|---|---|---|---|---|
| Two workers, as they were | 2.8, 3.3, 5.9 | 20 | 114 | 1.70 |
| No pace | 2.9, 3.3, 4.2 | 14 | 114 | 1.50 |
| **Steps 0.1 ms apart** | 2.3, 2.8, 3.2 | 13 | 120 | 1.01 |
| That, and an interval of 0.25 ms | 1.9, 2.5, 3.6 | 12 | 122 | 1.05 |
| A timer slack of 1 µs | 2.4, 2.9, 3.5 | 12 | 115 | 1.13 |
| Mail is posted and taken within a pass over the clients | 2.6, 3.2, 5.0 | 13 | 116 | 1.47 |
| Syncs 1.4 ms apart, as in a frugal log | 3.0, 3.4, 9.5 | 9 | 103 | 2.17 |
| One worker | 1.3, 1.9, 5.6 | 10 | 103 | 1.52 |

60,000 a second, five seconds each, in a release build, with 0.1 to 0.4 cores stolen. **Six cores were too few,** so these show little.

| | p50, ms | CPU, µs | Inside, ms |
|---|---|---|---|
| As it was | 6.5, 12.9, 17.5 | 63 | 4.0 |
| **Steps 0.1 ms apart** | 6.1, 9.8, 12.9 | 66 | 3.2 |
| Frugal batches 0.7 ms apart | 5.2, 9.3, 11.6 | 65 | 2.6 |
| Not kept apart | 5.9, 11.0, 13.4 | 67 | 2.6 |
| One worker | 11.9, 13.1, 17.5 | 55 | 7.5 |

## The choice

The steps are the largest part. [Fewer shards](3921-eighteen-shards.md) took 1.2 ms and 11 µs off, and closer steps 0.5 ms more, for 3 to 6 µs.
Two workers now step an eighth of the interval apart, within 0.1 to 0.3 ms. By arithmetic that gives `dense` 0.125 ms, and leaves `streaming`, `tokens` and every node with three workers as they were. The rule itself was not timed.

## What is left

- **A lone worker was the fastest and among the cheapest at 32,000 a second,** but the policy gives it a second, since it fills its time with small batches. The length of its steps would be the better test: 0.16 ms there, and 1.6 at 60,000.
- A shorter interval gained 0.3 ms more. With fewer than one call for each connection in an interval, it saves few system calls.
- The frugal log's spacing cost 0.7 ms inside the nodes here, but nothing on a real disk in 1662. It stays until it has been timed on a quiet disk.
