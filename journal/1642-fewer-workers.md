# Fewer workers, and a lone one gathers sooner

## The problem

[The policy](1441-the-number-of-workers-follows-the-load.md) added workers while they were busy, until they waited for cores 15% of the time, and removed none below 35%.
But workers with time to spare make smaller batches, and so stay busy. Nodes that shared a machine also doubled their workers at the same moment. At 1.2M a second, 30 workers on 22 cores waited for 7.7 cores in all.

`dense` had [become worse](1402-full-size-runs-on-a-busy-host.md#dense-has-become-worse) than with one engine, and `tidewell` took 288 µs for a message against a goal of 200.

## The options

The method and the commit are those of [1640](1640-shorter-pauses.md#the-options). Each row is one period of 2 or 3 s. *Roles* means that some workers have only clients, and the others only shards and links.

| Scenario | Workers | Stolen cores | p50, ms | Each second's p99, ms | CPU, µs | Cores waited for |
|---|---|---|---|---|---|---|
| `tokens` at 1.2M | 10, by the policy | 1.7 | 32.6 | 97, 102, 79 | 14.5 | 7.7 |
| | 6 | 0.7 | 21.4 | 59, 57, 65 | 14.2 | 2.9 |
| | 5, with no pause called off | 0.2 | 19.8 | 45, 66, 64 | 14.5 | 1.2 |
| | **4** | 0.4 | 20.6 | 53, 38, 42 | 13.7 | 0.2 |
| | 5, one for clients | 1.3 | 23.7 | 42, 50, 45 | 13.1 | 1.0 |
| | 5, two for clients | 0.3 | 20.0 | 40, 62, 55 | 14.0 | 1.0 |
| | 5, steps 1.4 ms apart | 1.3 | 24.7 | 46, 62, 59 | 13.6 | 0.8 |
| `dense` | 4, by the policy | 0.3 | 7.4 | 33, 47, 24 | 104 | 2.6 |
| | 2, interval 0.5 ms, steps 0.2 ms apart | 0.1 | 3.8 | 23, 17, 20 | 105 | 0.3 |
| | 2 with roles, steps 0.7 ms apart | 0.1 | 6.0 | 15, 15, 10 | 88 | 0.2 |
| | **2 with roles, interval 1 ms, steps 0.3 ms apart** | 0.0 | 4.7 | 11, 16, 11 | 88 | 0.2 |
| | The same with 0.5 ms, and short scheduler slices | 0.0 | 4.4 | 14, 15, 16 | 92 | 0.2 |
| | 1 | 0.0 | 8.4 | 33, 35, 35 | 63 | 0.0 |
| `streaming` | 3, by the policy | 0.0 | 9.8 | 30, 68, 37 | 34 | 2.5 |
| | 2 | 0.0 | 12.4 | 25, 25, 22 | 34 | 0.1 |
| | **2, interval 2 ms** | 0.0 | 10.4 | 22, 20, 22 | 33 | 0.2 |
| | 2 with strict roles | 0.0 | 12.6 | 34, 33, 30 | 33 | 0.7 |
| | 1 | 0.0 | 22.6 | 30, 37, 40 | 18 | 0.0 |
| `tidewell` | 1 | 0.1 | 5.0 | 14, 15 | 283 | 10.0 |
| | Steps 0.7 ms apart | 0.0 | 5.0 | 12, 12 | 260 | 3.8 |
| | 1.2 ms | 0.2 | 6.1 | 11, 9 | 228 | 1.6 |
| | **1.7 ms** | 0.0 | 6.1 | 10, 10 | 208 | 2.2 |
| | Syncs 2 ms apart | 1.4 | 7.1 | 16, 14 | 272 | 9.7 |
| | A short scheduler slice for the log | 0.1 | 5.0 | 13, 12 | 282 | 9.8 |

The last three scenarios ran without their idle channels.

## The choice

- Busy workers get another only while a third of the cores is idle, or when their steps take 3 ms. One goes when they wait for cores 12% of the time.
- Two workers have roles, but only as far as their loads stay even, since `streaming` lost by strict ones.
- Steps are a third of the interval apart, and strained workers lengthen the interval.
- A lone worker gathers for up to 2 ms once it waits for a core 6% of the time. On a machine with idle cores it still never sleeps.
- A lone worker has no interval, so its clients are in its own poll again. The second poll had cost it a system call whenever a client woke it, which is the suspect for the 5 to 13% that `light` had lost.
- Recent messages that are older than 1 s keep only a quarter of their budget. A failover at 2M a second needs the whole budget, but `dense` filled it with messages that nobody read.

## The result

`4c8de10f` and `6c5dab7b` ran alternately under one generator, without idle channels: `dense` for 7 s, and `light` for 3 s with 50,000 talking channels. The new build also has a cheaper message path and store.
Only its second run, and the old build's second and third, were calm.

| | `4c8de10f` | `6c5dab7b` |
|---|---|---|
| `dense`: stolen cores | 3.2, 0.3, 0.0 | 2.8, 0.0, 4.5 |
| p50, ms | 15.4, 3.7, 2.5 | 11.5, 4.5, 17.8 |
| p99, ms | 39.7, 13.5, 7.5 | 24.6, 9.6, 38.4 |
| CPU for a message, µs | 81, 92, 92 | 80, 79, 82 |
| Largest node, MiB | 525, 538, 519 | 572, 582, 611 |
| `light`: stolen cores | 1.6, 0.0, 0.0 | 1.3, 0.0, 3.5 |
| p50, ms | 1.6, 1.1, 1.1 | 3.7, 2.0, 7.1 |
| Cores | 5.4, 4.0, 4.3 | 5.5, 5.0, 6.1 |
| Of which the engines | 3.0, 2.5, 2.6 | 2.8, 2.7, 3.1 |

In one calm run each, `tidewell` had a p99 of 11.1 ms at 219 µs, and `streaming` had 29 ms. With 4 to 10 cores stolen, `tokens` delivered 1.75M to 1.88M a second.
With 9 stolen, `a771935f` had delivered 0.99M to 1.08M.

Those runs showed two mistakes, whose corrections have not been timed.

- The median of `light` had doubled, because its nodes wait for cores 4% of the time too. A lone worker now gathers only if it uses 15% of a core. Those of `light` use 7%, and those of `tidewell` 24%.
- One node of `streaming` still had a third worker. That now needs half of the cores to be idle.

The median of `dense` is still longer than with one engine, and its memory a tenth larger. Most of what `light` has lost is in the threads for room, tidying and compaction.
