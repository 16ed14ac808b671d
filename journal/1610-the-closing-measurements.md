# The closing measurements: tokens, Kafka, the profile-guided build and `4c8de10f`

## The optimised build crashed the compiler

`scripts/build-release` had never run to its end. With the profile, rustc 1.95 (LLVM 22.1.2) ended with SIGSEGV in the thin LTO of the program, in `TargetMachine::getSymbol` under `X86AsmPrinter::emitInstruction`.
I guessed at the optimisation of cold blocks for size, but it crashed at the same address with `-pgso=false`. The same profile builds without LTO across crates, so the script now turns that off.
I did not find the cause, and did not try fat LTO, which uses one core. The plain build keeps its thin LTO, so the gain below is the profile's less LTO's.

## Tokens, at `cc268c4a`

Kafka and Runnel alternated three times on a virtual machine with 32 cores of an AMD EPYC. Before the runs, 55 GiB of its memory were touched once, since a new machine's first page faults may be slow.
The nodes had their default settings and all 1.2M channels, and the generator was always the plain build. No run had a violation, a failed send or an election.
The host stole 0.1, 0.0 and 0.1 cores in `tokens`, and under 0.05 in every other step.

    runnel bench scenarios/tokens.toml --broker target/optimised/runnel
    # These also had --broker, and --set read_back.untouched=0. The plain build went first in the second run.
    runnel bench scenarios/tokens-capacity.toml --set warm_up=3s --set measure=16s --set 'steps=[0.5,1,1.25,1.5]'
    runnel bench scenarios/tokens-secure.toml --set warm_up=5s --set measure=10s
    runnel bench scenarios/chat-capacity.toml --set warm_up=3s --set measure=12s --set 'steps=[4,6,8]'

| Load | Build | Delivered, thousands | p50, ms | p99, ms | CPU, µs | Disk, B | Generator's lag at the p99, ms |
|---|---|---|---|---|---|---|---|
| `tokens`, 60 s | Optimised | 2000, 2000, 2000 | 23.8, 17.8, 22.9 | 64.0, 42.0, 54.0 | 9.0, 8.8, 8.9 | 603, 606, 604 | 3.8, 3.1, 3.7 |
| 1M | Optimised | 1001, 1001, 1001 | 8.9, 8.4, 9.3 | 13.6, 13.2, 17.7 | 12.1, 11.7, 12.6 | 641, 639, 633 | 1.5, 1.5, 1.5 |
| | Plain | 1001, 1001, 1001 | 9.3, 9.0, 9.3 | 15.9, 15.1, 15.7 | 12.7, 12.2, 12.6 | 653, 644, 642 | 1.5, 1.5, 1.5 |
| 2M | Optimised | 1991, 1991, 1992 | 19.5, 20.4, 20.6 | 49.4, 54.8, 43.5 | 8.0, 8.1, 8.2 | 592, 592, 589 | 3.2, 2.9, 5.3 |
| | Plain | 1991, 1984, 1992 | 22.7, 22.4, 21.9 | 54.8, 43.0, 50.7 | 8.4, 8.2, 8.7 | 587, 589, 591 | 4.2, 3.2, 7.4 |
| 2.5M | Optimised | 2455, 2477, 2457 | 57.3, 48.4, 45.3 | 174, 127, 104 | 7.2, 7.4, 7.3 | 578, 578, 585 | 6.5, 5.7, 5.4 |
| | Plain | 2480, 2450, 2476 | 55.3, 86.5, 50.4 | 121, 194, 105 | 7.5, 7.4, 7.5 | 579, 577, 578 | 6.3, 6.3, 5.0 |
| 3M | Optimised | 2871, 2737, 2664 | 125, 130, 111 | 627, 889, 1147 | 6.5, 6.6, 6.5 | 568, 580, 572 | 10.7, 20.5, 13.5 |
| | Plain | 2831, 2536, 2620 | 140, 268, 231 | 606, 1851, 1540 | 6.6, 6.9, 6.9 | 563, 569, 581 | 17.0, 49.9, 157 |
| `tokens-secure` | Optimised | 1999, 2002, 1993 | 56.3, 49.2, 55.0 | 154, 129, 141 | 9.4, 9.4, 9.4 | 590, 591, 593 | 4.8, 4.7, 5.0 |
| Chat, 400,000 | Optimised | 400, 400, 400 | 10.6, 9.9, 10.9 | 19.2, 17.0, 38.4 | 35.1, 33.5, 34.8 | 2392, 2447, 2420 | 1.4, 1.5, 1.4 |
| 600,000 | Optimised | 598, 597, 598 | 19.6, 19.6, 21.8 | 46.3, 55.3, 42.5 | 29.6, 26.7, 29.1 | 2336, 2335, 2337 | 1.6, 1.6, 2.9 |
| 800,000 | Optimised | 644, 776, 694 | 118, 93.2, 122 | 2195, 241, 1630 | 24.9, 22.5, 24.1 | 2250, 2224, 2225 | 4.1, 4.4, 4.6 |

The worst windows of `tokens` had a p99 of 76.8, 48.4 and 61.4 ms, and its worst seconds 90, 67 and 86. The waits did not grow over the minute. The largest node took 1,042, 974 and 1,014 MiB,
and the three held 6.2, 5.5 and 5.9 GB on disk at the end. In no step did the nodes use more than 18.8 of their 22 cores.

The optimised build saves 3 to 6% of the CPU by the medians. Its waits overlap those of the plain build at every rate.

## Kafka's ceiling was not found

Each cell has the thousands delivered, the p99 in ms, the brokers' cores, the Java load's cores, and the stolen cores. A run ends after two rates that are not held.

| `WARMUP=15 STEP=4 compare/kafka/run` | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Warm-up at 2M | 1753, 4850, 3.2, 6.0, 0 | 1690, 5866, 2.9, 7.0, 0 | 2035, 457, 3.6, 4.1, 0 |
| 2M | 989, 4981, 1.5, 7.9, 0 | 768, 5308, 1.1, 8.1, 0 | 1193, 2040, 2.1, 5.5, 0 |
| 2.5M | 2130, 1876, 3.1, 8.9, 0 | 1912, 1696, 2.5, 8.6, 0 | 1032, 6193, 1.4, 8.2, 0 |

These stalls, and those of [1480](1480-a-light-generator.md), came at about the time when the first segments are deleted. So I tried again with no deletion and a gentler warm-up. **That guess was wrong.**

| `WARMUP=14 STEP=3 DISK_GB=64 BROKER_CONFIG=log.retention.bytes=-1` | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Warm-up at 1.2M | 1228, 220, 3.7, 3.3, 0 | 1200, 38.9, 3.4, 2.6, 0 | 1257, 1262, 3.6, 4.3, 3.0 |
| 1.2M | 898, 1581, 1.3, 5.8, 0 | 1198, 29.7, 2.9, 2.2, 0 | 1199, 65.3, 3.3, 2.8, 1.8 |
| 2M | 860, 5767, 1.3, 8.0, 0 | 1999, 40.2, 3.2, 2.9, 0 | 1520, 2671, 2.6, 7.6, 1.6 |
| 2.5M | | 995, 5636, 1.4, 8.3, 0 | 898, 10224, 1.4, 8.9, 0.1 |
| 3M | | 721, 10945, 1.1, 9.0, 0 | |

In every stall the load's CPU doubles or triples while the brokers idle, so these steps measure our load and not Kafka. Its garbage collector is the next suspect, and `-Xlog:gc` would tell.
The one clean step at 2M is enough to show that Runnel does not carry twice as much.

## Beside `4c8de10f`

The plain builds alternated on the machine of the second table of Kafka, under the new build's generator. **Only the first pair was calm.** A dash is a run that was left out for lack of time.
`dense` ran for 10 s with all channels. `streaming` and `tidewell` ran for 5 s with 1,000 idle channels. Each had 3 s of warm-up, `read_back.untouched=0` and `read_back.replayed=0.01`. None had a violation or a failed send.

| Scenario | Build | Stolen cores | p50, ms | p99, ms | CPU, µs | Disk, B | Largest node, MiB |
|---|---|---|---|---|---|---|---|
| `dense` | `4c8de10f` | 0, 0, 0.4 | 5.6, 7.5, 10.4 | 13.1, 19.5, 30.7 | 102, 104, 98.5 | 5374, 5340, 5019 | 645, 657, 627 |
| | `cc268c4a` | 0, 0.6, 0.1 | 5.0, 7.1, 7.1 | 9.1, 30.5, 23.6 | 84.4, 88.3, 93.1 | 2963, 3249, 3585 | 703, 727, 710 |
| `streaming` | `4c8de10f` | 0, 0, 1.4 | 27.8, 37.6, 107 | 51.7, 70.1, 163 | 26.1, 25.6, 22.9 | 923, 846, 740 | 520, 508, 540 |
| | `cc268c4a` | 0, 2.5, 0.8 | 9.7, 27.0, 16.9 | 19.1, 69.1, 35.8 | 32.5, 28.0, 28.4 | 886, 782, 826 | 621, 591, 584 |
| `tidewell` | `4c8de10f` | 0, 8.0, 8.7 | 4.5, 14.7, 15.6 | 8.4, 47.1, 32.3 | 292, 223, 224 | 6295, 5025, 5185 | 110, 106, 104 |
| | `cc268c4a` | 0, -, 9.3 | 5.7, -, 17.3 | 9.4, -, 33.0 | 230, -, 197 | 6418, -, 4994 | 145, -, 140 |

**Memory has grown,** by a tenth in `dense` and by a third in `tidewell`. `streaming` pays for its shorter waits with a quarter more CPU, and `tidewell` for its lower CPU with 1.2 ms at the median.
One run of the new build's `light`, for 4 s with 50,000 talking channels, took 5.0 cores at a median of 1.8 ms and a p99 of 6.4, with 0.7 cores stolen. So the [corrections](1664-the-restart-of-a-busy-node.md) have not brought it back to the 4.0 to 4.3 of [1642](1642-fewer-workers.md#the-result).
`dense-failover` was not run.

Each cell of `STEP=3 compare/http/run 100000 150000 200000` has the thousands acknowledged, the p99 of acknowledgements and of readers in ms, the µs for an append, and the stolen cores. No acknowledged append was missing.
The first rate has no warm-up.

| Offered | `4c8de10f`, run 1 | Run 2 | Run 3 | `cc268c4a`, its only run |
|---|---|---|---|---|
| 100,000 | 100, 122, 114, 154, 0 | 100, 132, 142, 148, 1.1 | 85, 517, 517, 154, 3.9 | 100, 138, 127, 151, 0 |
| 150,000 | 123, 664, 661, 132, 0 | 107, 1226, 1217, 142, 1.4 | | 150, 19.8, 21.7, 126, 0 |
| 200,000 | | | | 178, 344, 345, 108, 0 |
