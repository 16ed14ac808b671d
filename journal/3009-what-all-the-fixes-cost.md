# What all the fixes since `a6452b6b` cost

Release builds of both ran alternately on a virtual machine with 32 cores that ran nothing else, but whose host had other tenants. No run had a violation.
No cost shows: in each series the ranges of CPU for a message overlap.

## The main job

`dense`, for 10 s after 3 s. No send failed, and the host took under 0.1 cores.

| Figure | `a6452b6b` | `cc230dec` |
|---|---|---|
| Median, ms | 7.0, 5.8, 6.0, 5.4, 5.3, 5.4 | 5.6, 6.0, 5.6, 5.2, 5.4, 6.6 |
| p99, ms | 15.8, 10.7, 11.8, 9.5, 9.5, 10.0 | 10.9, 11.7, 10.7, 11.0, 9.9, 12.2 |
| CPU for a message, µs | 101, 93, 94, 87, 88, 90 | 93, 99, 87, 84, 86, 98 |
| Disk writes for a message, B | 3,489, 3,328, 3,448, 2,961, 3,272, 3,324 | 3,489, 3,678, 2,989, 3,069, 3,011, 3,401 |
| Largest node, MiB | 681, 681, 697, 713, 707, 689 | 664, 669, 728, 668, 689, 700 |

An earlier series on another such machine was worse, and looked like a regression. That is why the one above was made, with twice the runs. The two brokers differ only in one check of transfers.

| Figure | `a6452b6b` | `b5dfdaa7` |
|---|---|---|
| Median, ms | 9.5, 6.0, 5.9 | 9.1, 8.2, 15.4 |
| p99, ms | 52, 15, 12 | 49, 38, 39 |
| CPU for a message, µs | 101, 94, 85 | 93, 93, 103 |

## Streamed tokens

Two million a second leave no slack, and the host took cores in every run. Both builds then shed load, so these runs compare the builds' CPU and say little else. A p99 is infinite if over 1% of sends failed.

| Scenario | Figure | `a6452b6b` | With the fixes |
|---|---|---|---|
| `tokens`, 60 s, `887b099a` | Cores that the host took | 1.1, 4.4, 1.3 | 3.7, 3.6, 0.6 |
| | CPU for a message, µs | 8.65, 7.85, 8.22 | 8.24, 8.03, 8.80 |
| | p99, ms | 3,736, infinite, 754 | infinite, infinite, 221 |
| | Failed sends | 1.1M, 8.2M, 0 | 10.1M, 8.9M, 0 |
| `tokens`, 20 s, `b5dfdaa7` | Cores that the host took | 0.8, 0.9, 0.1 | 0.2, 0.4, 0.3 |
| | CPU for a message, µs | 8.81, 9.02, 9.08 | 8.95, 9.03, 9.47 |
| | p99, ms | infinite, 332, 80 | 237, 201, infinite |
| | Failed sends | 1.0M, 0, 0 | 0, 0, 1.7M |
| `tokens-secure`, 10 s, `887b099a` | Cores that the host took | 4.1, 6.6, 1.3 | 4.3, 2.1, 0.7 |
| | CPU for a message, µs | 9.32, 9.22, 8.84 | 9.00, 9.61, 9.00 |
| | p99, ms | infinite in all | infinite, infinite, 1,434 |
| | Failed sends | 4.6M, 5.4M, 0.3M | 3.7M, 3.2M, 45,000 |

The costs to backups, erasure and turns have not been measured. Each fix's own entry says what it costs in availability.
