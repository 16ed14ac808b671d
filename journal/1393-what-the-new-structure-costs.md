# What the new structure and fair reads cost

The core was divided into `Node`, `Worker` and `Shard`, and every replica began to keep its last 10 s of messages in memory. Neither was meant to change the main job's speed.
Release builds ran alternately, three times each, on an idle machine of 32 AMD EPYC cores. The changes were measured only together. No run had a violation or a failed send.

| Scenario | Figure | `4c8de10f` | `8c5e5252` or `1f54ef25` |
|---|---|---|---|
| `dense`, 30 s | Median, ms | 4.8, 2.1, 2.8 | 2.9, 2.0, 3.5 |
| | Worst-window p99, ms | 15.8, 10.0, 9.5 | 9.7, 7.4, 12.2 |
| | CPU for a message, µs | 98, 91, 93 | 93, 90, 94 |
| | Largest node, MiB | 679, 698, 681 | **901, 856, 880** |
| | Stolen cores | 0.01, 0.00, 0.00 | 0.00, 0.00, 0.01 |
| `tidewell`, 30 s | Median, ms | 4.6, 4.2, 4.6 | **4.8, 4.9, 5.4** |
| | Worst-window p99, ms | 10.2, 8.6, 12.5 | 10.2, 10.6, 13.2 |
| | CPU for a message, µs | 293, 291, 289 | 292, 290, 289 |
| | Largest node, MiB | 140, 138, 138 | **189, 194, 179** |
| | Stolen cores | 0.02, 0.01, 0.03 | 0.02, 0.11, 0.23 |
| `streaming`, 20 s | Worst-window p99, ms | 81, 57, 56 | 56, 57, 49 |
| | CPU for a message, µs | 27.5, 26.4, 26.5 | 26.2, 26.6, 26.7 |
| `dense-failover`, 40 s | Stall for a kill, ms | 219, 186, 168 | 208, 218, 133 |
| | Stall for a pause, ms | 444, 610, 508 | 496, 541, 485 |
| | Median, ms | 5.2, 6.8, 4.7 | **6.3, 10.2, 6.9** |

The host took under 0.01 cores in the last two scenarios.

**CPU is unchanged. Memory is not:** a node of `dense` has about 190 MiB more, although the budget for recent messages is 128 MiB. The rest has not been traced.
The median of `tidewell` was higher in all three pairs, by 0.2 to 0.8 ms. The host took more in two of those runs, so the cause is not known. The median of `dense-failover` was higher in all three pairs too, and has not been explained.
