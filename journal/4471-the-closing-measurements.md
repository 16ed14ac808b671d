# The closing measurements

**Problem.** The targets ask for alternating runs against `34fe1255`, with Kafka and the prototype beside the final build. The last series ([4295](4295-rows-zones-and-the-limits-of-the-machines.md)) had neither peer, and an earlier one lost its figures to a mistake in its script.
So the script is now part of the project, as `bench/figures`. Each of its loads was first tried at a two-hundredth of its size, and so were a broker that fails and a load that overruns.

## Method

One virtual machine of 32 cores, an EPYC of family 25, ran nothing else. Both builds are plain release builds with default settings, under the generator of `5e84f3e1`. Before the first round, 60 GiB of memory were touched, and Kafka and `tokens` ran briefly without being timed.
Each of three rounds ran Kafka, the prototype, `dense` and `2M` on `34fe1255`, and then `dense`, `2M`, `1M`, `2.5M`, `secure`, `busy`, `3M` and `4M` on `5e84f3e1`. So each run of `2M` follows a light one, and not an overload whose writes the host may still be flushing.

Only `2M` and `3M` ran for the 60 s that the targets ask for. The time allowed 15 s for `2.5M`, `secure` and `busy`, 10 s for `dense`, `1M` and `4M`, and 4 s for each rate of the peers. `tokens-slice` did not fit.
Every run is below, in its order, and in [`figures.csv`](../bench/results/figures.csv). A wait is infinite if the quantile falls on a send that failed or was never delivered.

## Against `34fe1255`

| Load | Build | Delivered a second | p50, ms | p99, ms | Worst window, ms | CPU, µs | Disk, B | Largest node, MB | Failed sends | The generator's lag at the p99, ms | Stolen cores |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `2M` | `34fe1255` | 2.00M; 2.00M; 2.00M | 64.8; 67.1; 20.4 | 326; 241; 45.1 | ∞; 418; 51.5 | 8.7; 8.5; 8.9 | 581; 580; 596 | 1,397; 1,364; 1,095 | 223,470; 0; 0 | 4.7; 4.5; 2.3 | 1.4; 1.8; 0.01 |
| `2M` | `5e84f3e1` | 2.00M; 2.00M; 2.00M | 26.1; 13.0; 12.2 | 78.8; 29.6; 29.6 | 120; 36.6; 39.9 | 7.3; 7.8; 7.8 | 464; 467; 470 | 1,214; 1,201; 1,191 | 0; 0; 0 | 5.0; 2.4; 2.2 | 3.2; 0.40; 0.06 |
| `dense` | `34fe1255` | 60,000; 60,000; 60,000 | 6.5; 6.6; 5.3 | 16.3; 13.3; 9.9 | 16.3; 13.3; 9.9 | 88; 91; 86 | 3,006; 3,014; 3,071 | 688; 747; 697 | 0; 0; 0 | 0.2; 0.2; 0.1 | 0.04; 0.08; 0.00 |
| `dense` | `5e84f3e1` | 60,000; 60,000; 60,000 | 4.5; 4.5; 3.2 | 13.1; 12.6; 6.4 | 13.1; 12.6; 6.4 | 91; 90; 88 | 4,775; 4,706; 4,998 | 655; 667; 681 | 0; 0; 0 | 0.3; 0.3; 0.1 | 0.22; 0.25; 0.00 |
| `1M` | `5e84f3e1` | 1.00M; 1.00M; 1.00M | 14.7; 8.4; 8.0 | 33.5; 26.4; 11.5 | 33.5; 26.4; 11.5 | 11.8; 11.5; 11.3 | 457; 473; 479 | 934; 957; 930 | 0; 0; 0 | 3.8; 1.8; 1.3 | 4.7; 0.53; 0.01 |
| `2.5M` | `5e84f3e1` | 1.79M; 2.50M; 2.50M | 1,409; 25.0; 14.1 | ∞; 59.1; 33.3 | ∞; 60.7; 33.8 | 6.2; 6.7; 6.6 | 466; 461; 465 | 1,588; 1,229; 1,269 | 4.2M; 0; 0 | 31.2; 3.7; 2.7 | 5.3; 1.1; 0.02 |
| `3M` | `5e84f3e1` | 2.02M; 2.45M; 2.74M | 6,652; 2,114; 578 | ∞; ∞; ∞ | ∞; ∞; ∞ | 5.6; 5.3; 5.2 | 488; 479; 472 | 1,784; 1,638; 1,595 | 59.6M; 24.4M; 7.8M | 48.1; 36.6; 28.4 | 0.40; 0.80; 0.01 |
| `4M` | `5e84f3e1` | 3.17M; 2.52M; 2.50M | 1,606; 2,949; 2,933 | ∞; ∞; ∞ | ∞; ∞; ∞ | 5.0; 5.1; 4.9 | 467; 476; 473 | 1,621; 1,544; 1,539 | 5.2M; 11.5M; 11.1M | 52.2; 53.0; 63.2 | 0.60; 0.01; 0.01 |
| `secure` | `5e84f3e1` | 1.58M; 2.00M; 2.00M | 1,794; 35.3; 16.3 | ∞; 92.2; 37.6 | ∞; 93.2; 39.4 | 7.9; 8.4; 8.8 | 468; 461; 462 | 1,489; 1,282; 1,240 | 5.9M; 0; 0 | 30.0; 4.5; 3.2 | 4.5; 1.4; 0.01 |
| `busy` | `5e84f3e1` | 1.85M; 2.00M; 2.00M | 999; 31.7; 13.4 | ∞; 141; 28.0 | ∞; 157; 28.2 | 5.4; 6.2; 6.6 | 460; 457; 459 | 1,367; 1,201; 1,196 | 968,288; 0; 0 | 22.0; 4.8; 2.1 | 4.5; 1.7; 0.01 |

No run had a violation. **The host disturbed the first round heavily, and the second somewhat.** Only the third had under 0.1 stolen cores throughout, so it is the one fair pair.

- At 2M that pair has a median of 12.2 ms against 20.4, a worst window of 40 against 52, 12% less CPU and 21% fewer bytes. The ranges of the waits overlap, and those of CPU and bytes do not. The targets of 25 ms and 6.5 µs are missed in every run, and that of 490 B is met.
- The old build's calm run is as good as in 3995, so its far worse runs in 4295 are not its usual state. Here it did as badly while the host took 1.4 and 1.8 cores. The new one failed no send at 2M with 3.25 taken.
- **3M and 4M failed millions of sends in every run,** the calm ones too. That fits the disk of [4321](4321-the-disk-is-a-cache-up-to-7-gb.md), but these runs did not trace it.
- `secure` met its 50 ms only in the calm round. `busy` failed no send in two rounds, and 968,288 when the host took 4.5 cores as well.
- `dense` met its targets for the waits only in the calm round. Its CPU is as before, and it writes three fifths more, which is the price of [the filler](4322-filler-while-the-disk-is-quick.md).
- The last form of [the rule that adds workers](4360-workers-for-input-in-bulk.md) had not been timed. No calm run up to 2.5M shows the stall that an earlier form had once. The rule was not switched off for comparison.
- Kafka did worse than in [1810](1810-the-last-measurements.md#kafka), where it held 2M three times. Its steps are a second longer here, and its first stall came while the host took little. Its best, 2M, is the figure to compare with.

### A diagnosis: 3M with half the history

This is not the target's load. On a third machine, `tokens` ran once at 3M for 40 s, after 5 s of warm-up, with `--set topics.chat.history=1s`. The host took 0.02 cores.
**All of it was delivered,** with no failed send and no violation, at a median of 31 ms, a worst window of 88 ms, 6.1 µs and 466 B. So the nodes' CPU can carry 3M, though not at 50 ms.

It does not confirm the threshold of 7 GB. The files grew from 5.4 to 8.2 GB, and no second's p99 passed 103 ms. The run was also shorter than those that failed, and the default history was not run on that machine, so a better disk would explain it as well.

## Kafka and the prototype

Kafka had the defaults of its script, with 12 s of warm-up. It stops after two rates in a row that it does not hold. The peers' stolen cores are those of a whole run.

| Offered | System | Delivered a second | p50, ms | p99, ms | Worst window, ms | CPU, µs | Disk, B | Largest node, MB | Failed sends | The generator's lag at the p99, ms | Stolen cores |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1M | Kafka | 1.00M; 1.00M; 1.00M | 16.6; 18.3; 15.8 | 28.7; 30.3; 25.5 |  | 2.8; 2.9; 2.7 |  |  | 0; 0; 0 | 1.1; 0.7; 0.5 | 0.38; 0.02; 0.00 |
| 2M | Kafka | 1.00M; 0.85M; 2.01M | 1,933; 3,260; 20.6 | ∞; ∞; 63.0 |  | 1.6; 1.5; 1.6 |  |  | 0; 0; 0 | ∞; ∞; 1.0 | 0.38; 0.02; 0.00 |
| 2.5M | Kafka | 0.74M; 1.82M; 1.38M | ∞; 2,752; 54.3 | ∞; ∞; 2,146 |  | 1.9; 1.6; 1.7 |  |  | 0; 0; 0 | ∞; ∞; 655 | 0.38; 0.02; 0.00 |
| 3M | Kafka | 1.13M | 4,456 | ∞ |  | 1.3 |  |  | 0 | ∞ | 0.00 |
| 1M | Prototype | 1.00M; 1.00M; 1.00M | 14.0; 5.3; 4.8 | 30.5; 8.7; 6.9 |  | 7.5; 9.4; 9.0 | 496; 506; 511 |  | 0; 0; 0 | 5.8; 1.4; 1.2 | 6.7; 0.82; 0.00 |
| 2M | Prototype | 1.99M; 2.00M; 2.00M | 29.1; 6.6; 5.3 | 86.0; 11.2; 8.6 |  | 3.5; 5.2; 5.0 | 493; 475; 477 |  | 0; 0; 0 | 17.8; 2.1; 1.5 | 6.7; 0.82; 0.00 |
| 2.5M | Prototype | 2.50M; 2.50M; 2.50M | 29.6; 7.9; 5.7 | 88.1; 14.7; 9.4 |  | 3.0; 4.3; 4.2 | 493; 486; 489 |  | 0; 0; 0 | 18.6; 2.9; 2.0 | 6.7; 0.82; 0.00 |
| 3M | Prototype | 3.01M; 3.00M; 3.00M | 14.9; 9.5; 6.2 | 48.1; 17.9; 10.8 |  | 3.3; 3.7; 3.6 | 493; 487; 489 |  | 0; 0; 0 | 8.2; 3.9; 2.7 | 6.7; 0.82; 0.00 |
| 4M | Prototype | 3.99M; 3.99M; 4.00M | 11.3; 14.6; 7.6 | 39.7; 28.2; 14.3 |  | 2.9; 2.8; 2.9 | 495; 482; 482 |  | 0; 0; 0 | 8.3; 7.0; 4.2 | 6.7; 0.82; 0.00 |

## Against the first working version

On another EPYC of 32 cores, `tidewell` ran on 40 nodes for 10 s, with only 1,000 idle channels. Each build had its own generator and its own copy of the scenario. No run had a violation.

| Load | Build | Delivered a second | p50, ms | p99, ms | Worst window, ms | CPU, µs | Disk, B | Largest node, MB | Failed sends | The generator's lag at the p99, ms | Stolen cores |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `tidewell` | `7823686` | 60,000; 60,000; 60,000 | 4.8; 6.8; 5.1 | 27.3; 57.1; 53.5 | 27.3; 57.1; 53.5 | 273; 265; 272 |  | 118; 113; 110 | 0; 0; 0 | 4.6; 7.8; 13.4 | 0.10; 1.6; 0.10 |
| `tidewell` | `5e84f3e1` | 60,000; 60,000; 60,000 | 5.9; 7.7; 6.1 | 10.0; 13.1; 10.9 | 10.0; 13.1; 10.9 | 234; 227; 234 | 6,195; 5,831; 6,169 | 150; 152; 143 | 0; 0; 0 | 0.4; 0.8; 0.4 | 0.02; 0.74; 0.02 |

The p99 is under half of the old one, and a message takes 14% less CPU. **The median is about 1 ms worse, and the largest node a third larger.** The old generator lagged by 5 to 13 ms, which is part of the old p99.
