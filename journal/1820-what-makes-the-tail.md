# What makes the tail at 2M messages a second

## The problem

`tokens` had a worst-window p99 of [48 to 77 ms](1610-the-closing-measurements.md), against a goal of 25. **That goal is still missed.**

The roofline is about 10 ms at the median and 15 at the p99. A message waits up to 4 ms to be read, up to 4 to be written and up to 2 in the generator. Its own batches' work takes about 2.5 ms, and a sync 1 to 2.

## The method

The commit "Try ways to shorten the tail, with switches and timers" times each part of a step, and its `probe.py` flips switches in running nodes. It is a side branch of `f9d16e46`, and the merge "Keep the trials of the tail in the history" takes none of it.
All figures are from plain builds on three 32-core EPYC machines, A, B and C, with 22 cores for three nodes. **Each row is one period of 2 to 4 s, so it cannot show a difference of under a fifth.**
A and B were calm, with under 0.25 cores stolen. C lost up to 12, which spoilt most of its comparisons. The landed commits were not timed alternately with `f9d16e46`.

## Three causes

| Machine A, `f9d16e46`, 2M a second | p50, ms | Each second's p99, ms | CPU, µs | Cores waited for |
|---|---|---|---|---|
| 7.2 workers, by the policy | 36 | 79, 137, 97, 60 | 8.9 | 4.0 |
| 8 | 38 | 95, 88, 80, 79 | 9.2 | 5.8 |
| 6 | 28 | 80, 61, 55, 52 | 9.1 | 2.0 |
| 4 | 74 | 115, 125, 140, 155 | 7.3 | 0.5 |
| Data in memory, 6 by the policy | 18 | 35, 38, 38, 37 | 9.1 | 1.2 |
| The same, just after the workers had been dealt anew | 16 | 28, 55, 27, 26 | 8.8 | 1.2 |

1. **The balancer could not see a worker that was behind.** Workers with time to spare make smaller batches, so all were over 80% busy, and pauses keep any from passing 93%. That was within the tolerance of 10%.
   A mean step took 1.3 ms, but on each node steps of over 4 ms added up to 0.9 s a second, which is all of one worker's time.
2. **Too many workers.** The policy stopped at seven or eight, since one is removed only after ten reviews in a row with waits of over 12%.
3. **The disk.** Each log spent half of its time in syncs of over 4 ms. Much of that was the second cause again, since the log's thread waited for a core a quarter of the time.

## What was kept

| Commit | What it gained by itself |
|---|---|
| Balance workers more finely | Not timed alone. With it and five other switches off, B had a p50 of 23 ms and p99s of 77, 59 and 45, between periods of 18; 37, 37, 34 and 21; 39, 41, 36. The slowest worker's step took 2.5 ms, against 1.4 and 1.6. Four of those five showed nothing alone. |
| Spread followers' batches over a worker's steps | It is the fifth. Its own period fell on C. |
| Keep fewer workers when few cores are idle | The first table. At 2.6M on B, six workers had p99s of 60 to 78 ms and seven 85 to 97, with segments of 128 MiB. On C the new policy chose 5.9 to 6.4 at 2M. |
| Write to each client just before reading it | `streaming`: 28.7 µs and p99s of 15.5 and 15.0 ms, against 29.5 and 19.7 and 16.9. Nothing in `tokens` or `dense`. |
| Fetch a batch's channels together where quotas ask for them | `tokens-secure` in memory: 65, 71, 65 and 72 ms, against 100 and 87. The lookup had been about 7% of a profile. |
| Know a session's last successes without looking at them | About 1% of a profile. Not timed. |
| Judge a run in a merge without collecting its locations | Decoding runs was up to 1.3% of a profile. Not timed. |

With six workers and all the switches of that run on, B held 2M on disk with p99s of 31 to 41 ms, for 8.3 to 8.6 µs and 596 B.

## What was not kept

| Option | Result |
|---|---|
| Each worker keeps its freed blocks, in front of `mimalloc` | **A wrong guess.** The allocator fell from 5.7% to 2.1% of a profile, but a message cost the same: 8.2 against 7.9 µs with six workers, and 6.9 and 7.0 against 7.1 and 7.0 with four. Their p50 was 37 and 41 ms against 42 and 46. That does not pay for an unsafe allocator. |
| Followers apply four or eight times as much at once | **Another.** I expected to save a core in cache misses. It saved nothing, and the p99 in memory rose from 22 ms to 25 and 27. |
| Appends overtake a waiting heartbeat that reports the same term and role | No difference on B. Control steps that came over 4 ms late covered a tenth of the time on A, but under 2% after the changes above. |
| A scheduler slice of 0.1 ms for the log | No difference |
| One of 1 ms for workers | Worse: 40, 80 and 84 ms |
| Two workers for all sockets, and four for shards | In memory, 7.2 and 7.5 µs against 7.9 to 8.2, for 2 ms more at the median and the same p99. **It is the best lead,** but needs a policy for the number of each kind. |
| Segments of 128 MiB | 26 to 39 ms against 31 to 41. Beginning a segment takes 4.7 ms, ten times a second. But a start and reclaiming each read whole segments. |
| No syncs for a new segment and no merges, as an unsafe bound | 29, 29 and 34 ms. So neither is most of what is left. |
| Reno in place of BBR | At most 1 ms |
| Reading links within a step, with an interval of 3 ms | No difference |
| Followers first in a step, paced collecting, staggered intervals, steps 0.3 ms apart | Timed only on C, so unknown |

One run without merges all but stopped for 6 s. Presumably the index had 128 runs, at which a checkpoint merges by itself.

## `streaming` and `dense`

These had two workers, 400,000 talking channels and 1,000 idle ones.

| | Machine | p50, ms | Each second's p99, ms | CPU, µs |
|---|---|---|---|---|
| `streaming` | B | 8.0 | 15.5, 15.0 | 28.7 |
| Interval 3 ms | B | 10.6 | 18.7, 20 | 24.7 |
| That, and steps 0.3 ms apart | B | 9.0 | 15.8, 15.6 | 25.2 |
| Steps 0.25 ms apart | C, calm then | 11.7 | 29, 20 | 30.4 |
| That, and interval 3 ms | C | 11.7 | 19.6, 23 | 28.4 |
| `dense` | B | 4.9 | 10.2, 10.1 | 80.5 |
| Interval 0.25 ms, steps 0.1 ms apart | B | 4.1 | 9.4, 9.7 | 86.5 |

So two workers now step at most 0.3 ms apart, and their interval follows their calls, since their busy time differs too little: 82% in `streaming`, and 65% in `dense`.
By arithmetic that gives `streaming` 2.6 ms, and leaves `dense` as it was. The rule itself was not timed.

No interval brings `dense` to 6 ms. Its logs spend 1.3% of their time in syncs of over 4 ms, and replication takes 2.7 ms on average.

## What is left

At 2M the device is busy 85% of the time, and an entry takes 7 to 8 ms from its proposal to being applied, against 4.5 in memory. Sockets of clients take about 2 µs of each message.
**Beyond that the disk decides.** B carried 2.6M. A did not carry 2.7M, nor C 2.5M: their syncs then took 20 to 55 ms. In `chat-capacity` at 600,000, which also writes 1.4 GB/s, those of A took 5 to 29 ms.
In memory, six workers worked off a backlog at 3.4M a second, for 5.1 µs each. So 3M and 550 B both need [the name out of the log](1621-a-chunk-still-carries-its-name.md), which was not built.
