# The engine sleeps only while it waits for a core

This replaces the choice of [064](064-gathering.md).

## The problem

The median latency of `dense` was 9 ms, of which the sync took under 1 ms. The engine slept up to 2 ms between iterations whenever
several entries shared a sync, and a message passes through about four iterations. The disk also idled, because only the engine
could start the next sync.

## What changed

The log thread now seals the next batch itself (`node/log_queue.rs`). The engine reads from the kernel how long it has waited to run,
and spaces out its iterations, by up to 4 ms, only while that is more than a tenth of the time (`node/pace.rs`). From 2 ms on it also
writes to clients itself, because a helper thread would only add its own wait for a core.

## Options

These are single runs of 10 s on a development machine, with switches that no commit holds. That machine was about twice as slow on
`dense` as the quiet one below, so compare only within a scenario.

| Scenario | Sleep | p50 | p99 | Brokers' cores |
|---|---|---|---|---|
| `tidewell` | None | 3.3 ms | 7.6 ms | 18.1 |
| `tidewell` | 1 ms | 4.8 ms | 8.2 ms | 16.9 |
| `dense` | None | 6.9 ms | 23.0 ms | 6.0 |
| `dense` | 0.5 ms | 10.1 ms | 23.9 ms | 6.2 |
| `frugal` without idle channels | None | 33.8 ms | 133 ms | 2.9 |
| The same | None, and no writer threads | 42.8 ms | 131 ms | 3.0 |
| The same | 3 ms, and no writer threads | 30.0 ms | 88.6 ms | 2.9 |

A sleep helped only in `frugal`, where the cores are full. That is why the signal is the wait for a core.

## What it gave

The old and new commits ran alternately on a quiet 32-core EPYC machine, for 45 s each. The new ones also have the changes of
[193](193-zeros-ahead-of-the-log.md) and [194](194-a-thrifty-leader.md). They are the commits up to `2288b5c` as they stood before a
rebase, and the `tidewell` runs also had the option of [195](195-the-tail-of-dense.md) that lost. Each commit used its own generator,
and the new generator's finer timer accounts for up to 0.8 ms of the gain ([189](189-a-timer-finer-than-a-millisecond.md)).

| | `04d0cee` | New | Target |
|---|---|---|---|
| `dense` p50 | 9.8, 8.8, 8.6 ms | 2.5, 2.4, 2.5 ms | 2.5 ms |
| `dense` worst-window p99 | 35.3, 16.6, 16.2 ms | 15.2, 11.8, 17.9 ms | 8 ms |
| `dense` CPU for a message | 87, 75, 72 µs | 93, 94, 94 µs | |
| `tidewell` p50 | 8.9, 8.2, 8.3 ms | 5.2, 5.1, 4.8 ms | 5 ms |
| `tidewell` worst-window p99 | 15.6, 13.6, 16.5 ms | 12.5, 11.3, 9.2 ms | 12 ms |
| `tidewell` CPU for a message | 202, 190, 189 µs | 258, 257, 260 µs | |

In one run of 20 s each, `frugal` had a worst-window p99 of 92 ms against a target of 25, and `streaming` had 47 ms against 15.

## Against never sleeping

An engine that is short of cores batches by itself, so we also built one that never sleeps (`aa796c4`). It ran alternately with `7978aac`
on the quiet machine.

| | Sleeps while it waits for a core | Never sleeps |
|---|---|---|
| `tidewell` p50, 45 s | 5.7, 4.8 ms | 4.2, 4.1 ms |
| `tidewell` worst-window p99 | 13.9, 9.8 ms | 12.0, 10.2 ms |
| `tidewell` CPU for a message | 257, 260 µs | 285, 285 µs |
| `frugal` p50, one run of 20 s | 17.0 ms | 22.4 ms |
| `frugal` worst-window p99 | 56 ms | 121 ms |

We kept the sleep, because it halves the tail where cores are full. But it also acts in `tidewell`, which has cores to spare, and costs
about 1 ms there. The threshold of a tenth was a guess, and a higher one may get both results.
