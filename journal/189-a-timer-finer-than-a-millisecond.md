# The load generator needs a timer finer than a millisecond

## The problem

Latency runs from a send's scheduled time, so the broker is charged for every late wake-up of the generator. The generator slept on tokio's timer,
which rounds up to whole milliseconds. That did not matter beside a median of 9 ms, but the target for the median is now 2.5 ms. The report
had only the p99 of the lag, so we added its median, `generator_lag_p50_ms`. At the rate of `light` it was 0.77 ms, over half of the measured latency.

## The options

- **Measure from the moment of sending.** That would hide the time for which an overloaded generator holds a send back, and the load would no longer be open loop.
- **Spin until the deadline.** Every thread would use a whole core, and `generator_cores` would no longer show whether the generator has CPU to spare. We did not build this.
- **A `timerfd` in the thread's own event loop.** It costs one system call and one wake-up for each deadline. Only Linux has it.

Both timers ran alternately, twice each, in a `dev` build against three nodes of `04d0cee`'s broker, for 6 s a run. The machine was a 32-core Xeon that was busy
with other work, at a load average of 25 for the first two rows and about 70 for the last. Each generator thread had the rate that it has in the named scenario.

| Sends a second on a thread | Median lag, tokio | Median lag, `timerfd` | Generator's cores, tokio | Generator's cores, `timerfd` |
|---|---|---|---|---|
| 300, as in `light` (two threads) | 0.78, 0.77 ms | 0.05, 0.03 ms | 0.07, 0.09 | 0.10, 0.09 |
| 6,000, as in `dense` (two threads) | 0.34, 0.27 ms | 0.03, 0.03 ms | 0.51, 0.53 | 0.73, 0.68 |
| 20,000, as in `streaming` (one thread) | 0.38, 0.37 ms | 0.18, 0.42 ms | 0.54, 0.47 | 0.59, 0.52 |

In the first row the median latency fell from 1.33 and 1.52 ms to 0.70 and 0.54 ms, with the same broker. The last row shows no clear gain, but there the thread
shared its one core with other work.

## The choice

Linux uses a `timerfd`, and other systems keep tokio's timer. The generator uses up to 40% more CPU, and sends leave one at a time where they used to leave
in bursts of up to a millisecond. So figures from before this change cannot be compared with later ones. Measure an old broker again with `--broker`.

We expected the histograms to be too coarse as well. They were not: their buckets are 16 µs wide up to 4 ms. Only the printed summary rounded to 0.1 ms, and it now has two decimals below 10 ms.
