# Runs with all channels, on a host that took half of the cores

**The question.** Does the ceiling of [1440](1440-free-running-workers-or-fork-join.md) survive 1.2M channels and longer steps, where is Kafka's, and does the Rust library's generator reach 1M?

**These runs answer none of that.** `54b4e837` and `4c8de10f` alternated three times, and the host took up to 16 of the 32 cores. No run of Runnel or the prototype had a violation. The one step of the new build with under 2 cores stolen delivered 1.26M, after two overloaded steps,
so the ceiling at full size may well be lower than 1.8M.

Each cell has: delivered each second, failed, p99 in ms, µs for a message, stolen cores. The prototype's p99 is its generator's lag.

| offered | run 1 | run 2 | run 3 |
|---|---|---|---|
| tokens 1M | 694571, 487252, inf, 11.1, 14.3 | 980724, 0, 241, 15.4, 3.9 | 970407, 0, 7406, 13.7, 7.0 |
| 1.5M | 641178, 4549479, inf, 11.2, 14.5 | 1170323, 158407, inf, 10.8, 8.0 | 1038789, 503053, inf, 12.6, 6.6 |
| 2M | 608175, 12413449, inf, 11.5, 15.3 | 1080528, 3236725, inf, 11.1, 8.7 | 1262636, 6568606, inf, 12.7, 1.4 |
| 2.5M | 499325, 19123191, inf, 12.8, 16.4 | 1248935, 11545853, inf, 11.3, 4.9 | 507395, 17401144, inf, 13.2, 15.9 |
| chat 200k | 198782, 0, 297, 40.6, 13.6 | 193053, 0, 356, 65.1, 3.5 | 180692, 0, 4555, 31.4, 14.8 |
| 400k | 248701, 14110, 9503, 31.5, 13.7 | 336535, 1005, 4882, 30.8, 9.6 | 205131, 234295, inf, 32.5, 15.3 |
| 600k | 251255, 2147094, inf, 30.8, 13.5 | 182724, 2313054, inf, 36.2, 16.0 | 156843, 3137518, inf, 37.0, 15.4 |
| library against the prototype, 600k | 595989, 0, 214, 7.8, 11.9 | 535078, 0, 1171, 13.3, 7.8 | 575789, 0, 627, 7.3, 13.4 |
| 800k | 736765, 0, 586, 7.1, 10.8 | 515307, 0, 3080, 15.0, 6.5 | 609005, 0, 1786, 7.2, 12.7 |
| 1M | 738344, 0, 1810, 6.5, 11.5 | 503569, 0, 6357, 16.2, 5.6 | 608484, 0, 3686, 7.4, 12.7 |
| `4c8de10f`, tokens 200k | 206813, 0, 461, 18.5, 6.4 | 200460, 0, 28.5, 34.6, 2.4 | 201200, 0, 387, 28.1, 2.6 |
| 1M | 146092, 3599714, inf, 20.3, 8.5 | 431114, 1102539, inf, 12.7, 0.8 | 247541, 2771938, inf, 24.0, 1.2 |
| Kafka warm-up 1.2M | 271286, 0, never, 6.0, 9.1 | 1031485, 0, 7340, 4.0, 4.2 | 778682, 0, 16450, 3.8, 4.8 |
| 1.2M | 4682, 0, 20578, 363, 6.7 | 359202, 0, 6783, 5.8, 7.2 | 491838, 0, 8520, 3.5, 6.8 |
| 2M | timed out (140 s) | 509197, 0, 10158, 3.8, 2.1 | 539427, 0, never, 2.7, 5.2 |

All commands but Kafka's also had `--set read_back.untouched=0`.

    target/release/runnel bench scenarios/tokens.toml --set warm_up=6s --set measure=32s --set 'steps=[0.5,0.75,1,1.25]'
    target/release/runnel bench scenarios/chat-capacity.toml --set warm_up=3s --set measure=18s --set 'steps=[2,4,6]'
    compare/prototype/run scenarios/tokens.toml --set generator=library --set classes.answers.preload=none --set classes.fast.preload=none --set warm_up=2s --set measure=9s --set 'steps=[0.3,0.4,0.5]'
    # in a checkout of 4c8de10f
    ../candidate/target/release/runnel bench ../candidate/scenarios/tokens.toml --broker target/release/runnel --set warm_up=3s --set measure=10s --set 'steps=[0.1,0.5]'
    WARMUP=20 STEP=5 ../candidate/compare/kafka/run 1200000 2000000 2400000 2800000 3200000

The gain of [decoded records](1401-decoded-records.md) by themselves has not been timed on a quiet machine either.

## `dense` has become worse

A second machine was quiet, with at most 0.15 cores stolen. These are three alternating runs of 10 s, with all channels.

| | `4c8de10f` | `54b4e837` |
|---|---|---|
| Median, ms | 2.8, 6.9, 9.7 | 4.8, 9.6, 8.0 |
| p99, ms | 9.3, 22.3, 18.3 | 19.5, 35.1, 22.7 |
| CPU for a message, µs | 94, 101, 97 | 102, 109, 111 |
| Disk writes for a message, B | 4,988, 5,301, 4,308 | 5,700, 5,454, 5,115 |
| Largest node, MB | 699, 702, 712 | 887, 888, 898 |

The 2,790 B of [1450](1450-one-sync-for-each-batch.md) have gone, presumably because new files get filler again. The memory is that of journal 1393. The rest has not been traced.
