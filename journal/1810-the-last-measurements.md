# The last measurements, and why Kafka stalls

One virtual machine of 32 cores alternated three times between `c2a1bdd0` and its rivals. All are plain release builds, and 55 GiB of memory were touched first.
`docs/performance.md` has the new build's figures. **The differences of the metadata landed after that commit, so they and all later changes are not timed.**
`dense` ran for 10 s, and `streaming` and `tidewell` for 5 s, each after 3 s of warm-up. `tidewell` had 1,000 idle channels. The baseline used its own generator. No run had a violation.

| Scenario | Build | Stolen cores | p50, ms | p99, ms | CPU, µs | Disk, B | Largest node, MiB |
|---|---|---|---|---|---|---|---|
| `dense` | `4c8de10f` | 0, 0, 0 | 3.4, 3.6, 3.7 | 12.5, 13.1, 14.1 | 101, 101, 102 | 5796, 5772, 5744 | 658, 637, 641 |
| `streaming` | `4c8de10f` | 0, 0, 0 | 32, 34, 45 | 72, 73, 75 | 33, 31, 32 | 1499, 1359, 1362 | 613, 626, 628 |
| | `c2a1bdd0` | 0, 0, 0 | 13, 14, 14 | 25, 24, 26 | 31, 31, 33 | 1016, 1020, 1084 | 690, 702, 743 |
| `tidewell` | `4c8de10f` | 4.5, 1.5, 0.1 | 9.8, 6.6, 5.0 | 21.5, 13.3, 9.5 | 262, 285, 297 | 5397, 5907, 6101 | 110, 107, 109 |
| | `7823686` | 0.8, 0.2, 0.1 | 8.3, 6.9, 7.4 | 35.8, 20.7, 21.4 | 263, 265, 268 | | 105, 103, 101 |

Memory and the median of `dense` are still worse than at `4c8de10f`. **`tokens` is worse than in [1610](1610-the-closing-measurements.md):** its worst windows were 85 to 137 ms, against 48 to 77.
That was another machine and the optimised build, and the two commits were never alternated. So the gain that the trials of entry 1820 showed is not confirmed, and a loss is not ruled out.
My script printed no p99 for each step of the capacity scenarios, so the page keeps the older rows. The prototype's p99 over 4 s at 2M and 4 s at 3M was 15.8, 15.1 and 14.2 ms.

## Kafka

1610 blamed our Java load for Kafka's stalls. Its collector did pause for up to 448 ms, but with ZGC and no pauses the stalls stayed. **That guess was wrong too.**
Each cell has the thousands delivered and the p99 in ms, with `WARMUP=12 STEP=3`, and at most 0.04 cores stolen.

| Offered | Run 1 | Run 2 | Run 3 | Once, with its files in memory |
|---|---|---|---|---|
| 1.5M | 1500, 58 | 1501, 65 | 1502, 70 | 1500, 40 |
| 2M | 1987, 50 | 2001, 58 | 1997, 45 | 2001, 26 |
| 2.5M | 1883, 1532 | 989, 2720 | 948, never | |
| 3M | 2877, 877 | 2779, 1704 | 2888, 1524 | 3001, 27 |
| 4M | | | | 3991, 96 |

In each stall a produce request took 1.4 to 1.5 s, and in memory none took over 131 ms. So the brokers wait for the disk. Each stall came at the same point of its run, so it may follow the bytes written and not the rate.
With 300 producers that each write to every partition, and settings that were not tuned for that, one run had a p99 of over 2 s at every rate, and carried under 1M.

## Half an hour under faults

`tokens-soak` ran once at a fifth of its rate, on `0ec207c7`, with its files in memory and 59 faults. Its nine cores were not reserved. It had no violation. **Its waits did not level off, and 34M sends failed or were given up, which is 4.7%.**

| Minutes | 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 |
|---|---|---|---|---|---|---|
| p50; p99, ms | 10; 127 | 10; 88 | 13; 131 | 12; 108 | 212; never | 67; never |
| The generator's own lag at the p99, ms | 4 | 10 | 15 | 9 | 2,073 | 356 |
| Most disk, MiB | 2,215 | 2,264 | 2,373 | 2,242 | 2,123 | 2,382 |
| Most memory of a node, MiB | 690 | 665 | 744 | 723 | 686 | 732 |
| Most open files of a node | 486 | 404 | 485 | 457 | 463 | 456 |

In minute 20 I started a full build and all tests on the same cores. That probably starved it, as the generator's lag suggests, but the run has not been repeated on a quiet machine.
