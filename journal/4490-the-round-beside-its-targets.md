# The round beside its targets

This is the balance of entries 4300 to 4471, from `91586223` on. [4295](4295-rows-zones-and-the-limits-of-the-machines.md) has the one before.

## Open bugs

[The known issues](../docs/known-issues.md) have each one's conditions and its expected failure.

| Kind | Open | Closed since 4295 |
|---|---|---|
| Loss | A live clone prunes its original. A node's certificate hides reads from the audit log. | A half-imported turn (4381) |
| Leak | A key that was cut before an upgrade stays while the bucket takes no uploads. | |
| Wrong answer | A read since a time can also give older messages beside a clock that is set ahead. A reboot beside two slow clocks, a skip in a raw copy, and two about a LangGraph graph in another process. Status is wrong in two ways beside a hung disk, which the page lists under "Other". | Status counted no channels after a restore (4380). Several other causes of early reads (4386). |
| Hang | Four older ones, and three that fresh seeds have found and nobody has traced | A shard that stopped for good after a leap, a standby's refused line, and a graph's failed node |

Large messages also slowed other subjects, which broke promise 13 and is mended ([4440](4440-the-last-check.md)). One seed in which a repair on small disks refuses a send passed at the start of this work, so it may be a regression.

## The targets

Rows with three figures are the three rounds of [4471](4471-the-closing-measurements.md), on `5e84f3e1`. The host took up to 5.3 cores from the first, 1.7 from the second and 0.06 from the third.

| | Target | Measured | Met |
|---|---|---|---|
| `tokens`, 2M for 60 s: worst-window p99 | 25 ms | 120; 37; 40. `34fe1255` had infinite; 418; 52. | No |
| CPU; disk | 6.5 µs; 490 B | 7.3 to 7.8 µs; 464 to 470 B | The disk's |
| 3M for 60 s | 50 ms | 59.6M; 24.4M; 7.8M sends failed. With half the history, one run of 40 s delivered all at 88 ms. | No |
| 4M, twice Kafka's best | All delivered | 2.5M to 3.2M a second were. Kafka held 2M in one run of three. | No |
| `tokens-secure`, 15 s | 50 ms | Infinite; 93; 39 | When calm |
| Beside busy loops, 15 s | No failed send | 968,288; 0; 0 | In two runs |
| `dense`: median; p99 | 3.5; 8 ms | 4.5, 13.1; 4.5, 12.6; 3.2, 6.4 | When calm |
| Its CPU; memory | 70 µs; 650 MB | 88 to 91; 655 to 681. It now writes three fifths more. | No |
| Bytes between zones: random; events | 465; 200 | 400; 120, while nodes have CPU to spare (4130) | Yes |
| `tokens-slice`: the stall at a zone's loss | 1 s | About 235 ms when calm, and 367 to 553 before (4342) | Yes |
| Its worst window; failed sends | 50 ms; 0 | 60 and 39 when calm, and 614 as a node slows. None failed, but 11,998 with 12 cores stolen. | No |
| `tokens-failover`, `gray-zone`, `tokens-rolling`, `tokens-bursts` | Their own, three times | Few runs, and each has missed (4342) | No |
| `cold-replay`; 3,000 clients | 50 ms; 2 s | 38 ms; 360 ms, in one run each | Once |
| Forty machines, 3M through a zone's loss | 50 ms | 1.0 to 1.6 s, before this work (4025) | No |
| An answer of 400 chunks at rest; places; CPU of its reload | 4 kB; 2; 0.5 ms | 4.0 to 4.5 kB, where it took 48; 1.4 to 2.7; 0.6 to 1.2 ms (4300) | Nearly; nearly; no |
| The other users' paths | | [4362](4362-the-users-paths-beside-their-targets.md) | About half |
| The manual; the README | 300 KB; 9 KB | 460 KB, where it had 724; 8.4 KB | The README's |

[4321](4321-the-disk-is-a-cache-up-to-7-gb.md) and [4342](4342-where-the-time-goes-when-a-zone-is-lost.md) say where the time goes and what stands in the way. The threshold of 7 GB in 4321 is a guess that one later run did not confirm.

## The last seeds

The campaign of 4440 reached 16,578 seeds. Another 13,500 of the same mix ran on `87af9056`, whose broker is the final one, so **30,078 ran in all, and 17 failed.** Eight were the judge's faults, and none lost, doubled or reordered a message. The last two are expected failures:

| Seed | What is known |
|---|---|
| 37000007470163 | A disk of 5 MiB is emptied. The transfer of a shard with 1.9 MB unread does not fit, and the node then waits for room for good. Whether blocks have a part in it is not known. |
| 46000022470356 | Two of eight nodes are dead, and four are cut off from the client, among other cut links. A shard has a leader and all three replicas, and the probe does not get through in time. |

Seven expected failures are bare seeds, which a change of timing can turn into passes. They should become scripts. The two changes of the judge in 4440 have since been read by somebody else, who found them sound.

## Why CI had failed

| Failure | Cause | Remedy |
|---|---|---|
| Fourteen suites at once, at `91586223` | The disk was full. The machine had 27 GB free, since old builds had been left on it. CI also built with line tables and an incremental cache, and each node under test reserves 128 MiB. The old build's size was not measured. | CI builds without either, and takes about 25 GB. With less room it runs fewer clusters at once. |
| The pool example lost its last job | A test of the documents left an unread job under the example's prefix, on a cluster that they share. Running the two in that order repeats it. | That test leaves none. |
| Two tests with buckets at once | SeaweedFS calls itself through Unix sockets in `/tmp` that are named after its ports. Two servers in different namespaces had drawn the same ports, and one's log had the other's start time. | The ports are locked for the whole machine. |

A test of blocks with a bucket failed once, and its message was not kept. It passed over 90 further runs. The third cause may explain it, but that is not shown.

## Two late failures

A full run from a clean checkout passed on `fa6032ec`. A second run of the same commit failed two tests. **Neither is mended, and both tests are unchanged, so either can fail again.** They come on top of the open bugs above.

| Test | What is known |
|---|---|
| `the_true_time_stays_between_the_bounds` | It draws its cases, and found a real one: the upper bound is 250 ms before the true time. That case is now an expected failure. Whether the changes of 4383 and 4386 caused it is not known. |
| `cold_history_of_format_6_reads_back_before_and_after_an_erase_and_a_prune` | A command did not end within 60 s. The nodes logged no trouble. Which command it was, and whether it waited for the product or for the test's bucket, is not traced. |

## Not done

- Gateways, outputs in the worker's zone, several syncs in flight, a bound on waiting replays, and parts with private state for `Node`.
- `cold-rebuild`, 10,000 clients, and a new run on forty machines. The rule that adds workers and the one that keeps them off the disk's core were not shown to gain for `tokens`.
- `scripts/nightly` has not run whole. All cases ran in two parts, on different commits (4420, 4430), and only a few of about 900 mutants. Three stale cases of 4430 were mended without a second reader. Two more had been given larger limits. Those are taken back, so they fail the nightly run, and are known issues.
- The check on real nodes ran on `5e84f3e1`, one small change of the broker before the last. No fixture of format 9 has been recorded, and the next change of a stored byte must do that first.
