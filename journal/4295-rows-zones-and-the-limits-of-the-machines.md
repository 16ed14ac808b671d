# Rows, bytes between zones and the limits of the machines: what they gave, and what is left

This is the balance of entries 4000 to 4250, from `388f9cfb` on.

## Losses and wrong answers

Speed work ran beside the fixes, which the instructions now allow. These are open, and all but the last have an expected failure:

| Kind | What | State |
|---|---|---|
| Loss | A live clone prunes its original | Undecidable (3461) |
| Loss | A node's certificate can hide reads from the audit log | It needs an identity for each node (4002). |
| Loss | A very large turn whose import was cut short fails if somebody sends before the repeat | **New with imports** |
| Leak | A key that was cut before an upgrade stays while the bucket takes no uploads | Older (3713) |
| Wrong answer | A read since a time begins early after a leader's clock is stepped just before a long cut | Probably the price of 4004, which ended reads that left messages out (4221) |
| Wrong answer | A node reboots beside one peer whose two clocks have fallen behind | Undecidable without stopping the cluster (4001) |
| Wrong answer | An earlier release's skip in a raw copy, and a date in a remote graph's state | Undecidable (3732, 3722) |
| Wrong answer | A remote graph that can't be recognised loses its private state | Only read (3722) |

Five hangs have a test, and two have none. The feed's hang is fixed. Three of the seven are new: reads over round trips of 800 ms or more after a step of all clocks, which is older but was not known, a standby that keeps refusing a line, and a failed node of a graph that waits for its siblings.

## Where the time goes

| | The tables | What stands in the way |
|---|---|---|
| Three nodes | [4050](4050-where-the-time-goes-on-three-nodes.md), [4054](4054-what-stands-between-three-nodes-and-3m.md) | The one disk sustains 1.3 GB a second, and 3M needs 1.41. At 2M the median is within twice the limit. |
| Forty machines | [4020](4020-where-the-time-goes-on-forty-machines.md), [4025](4025-why-sends-failed-on-forty-machines.md) | A bare echo of as many packets has a p99 of 150 to 318 ms. Hosts take up to 2.6 of a machine's 4 cores. |
| Batches over HTTP | [4175](4175-what-batches-wait-for.md) | Nodes add workers too late. With four forced, 900,000 a second had a p99 of about 100 ms. |
| A turn | [4152](4152-where-a-turn-s-time-goes.md) | Five round trips, and 0.9 ms of the nodes' CPU for each lone append |

## Measured

These are alternating runs on an EPYC of family 25 with 32 cores that ran nothing else, with default settings and the new build's generator. `ced57a0c` lacks only the changes of 4025 in its broker.
One untimed run came first. The host took at most 0.09 cores, and no run had a violation.

| | `34fe1255` | `ced57a0c` | Target |
|---|---|---|---|
| `tokens`, 2M for 60 s: worst-window p99, ms | 1,262; 340; 1,139 | **64; 160; 33** | 25 |
| Median, ms | 44.8; 52.5; 52.7 | 12.8; 13.8; 12.7 | |
| CPU, µs | 9.16; 9.25; 9.06 | **8.07; 8.23; 8.01** | 6.5 |
| Disk, B | 587; 584; 585 | 470; 469; 471 | 490 |
| 3M for 15 s: delivered a second | 2.43M; 2.32M; 2.37M | 3.00M; **2.57M**; 3.02M | 3M |
| Worst-window p99, ms | Infinite | **172; infinite; 186** | 50 |
| Failed sends | 7.9M; 5.6M; 6.9M | 0; **307,411**; 0 | 0 |
| `dense`, 10 s: median, ms | 5.9; 6.1; 6.2 | **4.7; 5.0; 4.5** | 3.5 |
| Worst-window p99, ms | 12.2; 12.4; 12.4 | **8.5; 9.2;** 7.9 | 8 |
| CPU, µs | 92; 96; 88 | **86; 89; 85** | 70 |

No send failed at 2M or in `dense`. **The old build did far worse here than in 3995,** where its median was 20 to 22 ms and its worst windows 49 to 181. The machine and the generator both differ, and the cause is not traced, so the ratio is not a safe figure.
Single seconds of up to 204 ms still decide the new build's worst window, and are not traced. Runs of 15 s do not show a lasting rate. An earlier series lost its figures to a mistake in the script, and so `tokens-slice` was not run.

On forty machines, 0, 881 and 4,786 sends of 225M failed, where `388f9cfb` failed 460,407 and 1,210,854, and on calmer machines as few as 699. The new build's worst windows were 1.0 to 1.6 s (4025).

## What is new

| | Entries | State |
|---|---|---|
| Rows, for sends and appends | 4080 to 4082, 4110 | On, in format 9. Open records and batches save 0.65 µs of 8.4. Streams, folds and the ring have gone. |
| The peak's log, checkpoints and steps | 4051 to 4054, 4060 | On. Long segments were halved after 4054, since a full disk could not reclaim them. That cost is not timed by itself. |
| Packing between zones | 4130, 4135, 4139 | On: 400 B for random bodies and 120 for events, against targets of 465 and 200. It yields when input waits 4 ms, so **on the forty at the peak it saved only 1 to 4%.** |
| Relief, scattered replicas, overload by node | 4025 | On. They were measured only together. |
| Busy clients, large messages, crowds | 4136 to 4138 | On. Large messages lose throughput in an overload. Their rule and packing's yielding are not in the simulator. |
| Short turns | 4150 to 4152 | 13 calls, and 7 before the first chunk. Three processes need 16. |
| Batches, lines, replays, Go's start | 4170 to 4176 | The tools meet their targets. HTTP and Python's replay miss theirs. |
| Two real builds, a release, a chart | 4110, 4111 | The longest stall of an upgrade was 123 to 139 ms, with no failed send. No container runtime or kubelet was run. |
| The AI SDK and Next.js, `langgraph.run`, export and import | 4190 to 4241 | `langgraph.run` reads its library's stack frames in two places, and pins its version. Repeating the import of one conversation of 30,000 turns takes 15 s, where it took 1 before stored turns were compared. |

Not begun: packed answers, gateways, outputs in the worker's zone, several syncs in flight, the hot shard, the console's five faults, and the guide to sizing. Kafka and the prototype were not run again.
The crates' sources gained 11,100 lines and lost 1,900. The manual grew to 750 KB, against an aim of 300.

## What was not checked

- [4220](4220-the-check-of-rows-and-the-peak-s-log.md) is the check of the promises, and [4230](4230-the-check-of-relief-and-scattered-replicas.md) that of the last changes. No real device lost its power during direct writes.
- Nobody but its author has tried the comparison of stored turns in an import, the retries of a graph's nodes, the yielding of packing, or the pacing of large messages and crowds.
- Figures that were timed on this shared machine had loads of 60 to 280. The cores that were set aside for timing gave no priority, so their waits are too long and their CPU times rough.
- One seed that refused a send for a full disk is taken for a known issue, but was not traced.
- A signal could leave a backup's scratch folder behind, since opening the index made it anew. Closing one of two such moments was not enough, so a signal now waits until the folder has been opened.
- `array-amplification` passed in three runs of the suite although it is expected to fail. Its row stays, since nothing was aimed at it.
- Three of the tests that 3995 lists as looser still are: `test_stored.py`, `may_await_leader` and `successors_share`. Jobs in the strained seeds now cost by their size, and reads were scaled after a seed had failed (4003).
- `the_founding_has_a_line` misses a doubled line that comes 50 ms later, since a repeated offer looks the same. A client in overload held 462 MiB beside its limit of 128, as before, which is not traced (4230).
- `damage_costs_a_restore_only…` once saw a count of 0 in status just after a restore, under load. A wait for the count was added and taken out again: a listing had just shown the channels, so nothing shows that the test is wrong. It passed 24 further runs, and the cause is not traced.
