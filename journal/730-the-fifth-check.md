# The fifth check of the promises

**The problem.** The newer column of [the list](../tests/audit/PROMISES.md) described 00c4571, and B17 to B19 had not been checked since b01cabf. No load under faults judged skips, listings, reads of the
last N or counts of what is unread. None lost its unsynced files beside other faults.

**The choice.** Everything below ran against a release build of d143c8d, on 32 shared cores at a load of 50 to 100. No run under random faults lost, repeated or reordered a message.

## The usual runs

All 33 runs of `audit/promises` held, with `SEED=730100 JOBS=5`.

| Kind | Runs and seeds |
|---|---|
| The audit | `members` 730101, `outages` 730102, `relays` 730103, `crowded` 730104, `failovers` 730105, `secured` 730106, `http` 730107, `faults` 730108, `agents` 730109, `overload` 730110, `salvage` 730111, `full` 730112 |
| `aimed-faults` | `away` 730100, `slow` 730113, `clocks` 730114, `full` 730115, `balancer` 730116, `topics` 730117, `disks` 730118, `calls` 730119, `repair` 730127, `reboots` 730128, `readers` 730129, `log_only` 730130, `conditions` 730131 |
| `overlapping-faults` | 730120 to 730122, on 3, 5 and 6 nodes; `CREEP=8` 730123; `CREEP=-8` 730124 |
| Others | `one-bad-node` 730125 and 730126; `bench-notices-violations` |

Six acts also held on three nodes: `outages`, `faults`, `failovers`, `http`, `agents` and `relays`, with 730501 to 730506. For some seconds of `http` and `agents`, the checkout was at a later commit.
`compat/test` passed, and so did the 35 cases of fixed bugs that the rows name. Of the nine cases of open bugs, six failed. `log-only-limit`, `log-only-full-of-sends` and `two-second-links` passed this once, and still count as broken.

| `overlapping-faults` with | Seed | Result |
|---|---|---|
| `NODES=4 GAP=0.8` | 730401 | Held |
| `ROUND_TRIP=400` | 730402 | **Failed, by a known issue.** A further delay of 750 ms one way made a round trip of 1.15 s. In its last two seconds and just after, 116 checks found a message's time 450 to 610 ms early ([683](683-what-slow-links-cannot-tell.md)). |
| `SKEW=-3600 NODES=5` | 730403 | Held |
| `LEAP=7200 GAP=1.2` | 730404 | Held |
| `SESSION_BYTES=64KiB` | 730405 | No verdict, since the recorders did not finish. That budget gives a shard about ten sessions, and the load needs more. It is the likely cause, but the run kept no logs. |
| `SESSION_BYTES=512KiB` | 730406 | Held |

## The exact model

A new load gives each of 300 channels one caller at a time, and uses no span that ends during the run. So every call has one right answer, which a model computes. After an unknown outcome it keeps both states.
It covers appends with every condition, closure, leases, commits, `fail`, parking, `skip`, suspensions, deletes, a limit on what is unread, reads, `inspect`, listings and which channels a pool is lent.
At the end each node is killed in turn, and the others must give the same answers. The script is not in the project.

Thirteen runs under faults held, with 1.6 million outcomes and 1,390 faults. A run with deletes behind the model's back (730309) failed, as it must.

| Faults | Seeds |
|---|---|
| Those of `overlapping-faults`, on 3, 5, 3 and 6 nodes | 730301, 730302, 730305, 730306 |
| Flipped bits, zeroed sectors, and short or missing files on one disk, beside kills, cuts and drains | 730303, 730304, 730307, 730308 |
| Cuts of power that drop or tear all that is unsynced, also just after a kill in the middle of a sync, and beside drains and rebuilds | 730310, 730311, 730312, 730314, 730315 |

Five runs failed through the script's own mistakes. The first three mistakes were mended, and those runs then held.

- Without faults, the model expected a commit to end a back-off or a parking. It clears only the count, and the contract leaves a parking to an operator.
- In 730301 and 730302, a commit that followed a delete of unknown outcome was taken as proof that the delete had failed. A commit from an earlier life is ok.
- In 730310, two reads differed from the model. It merged states whose last five messages agreed, and so could forget which of two unknown sends had been stored. The record was too short to prove that this was the cause.
- In 730313, the library that records syncs aborted, because its record lay on the disk that a fault had filled. Those two faults can't be combined.

## Scale

These are the scenarios of `runnel bench`, made smaller to fit the machine, with 30 agents. None had a violation.

| Row | Scenario | Seed | Result |
|---|---|---|---|
| B17 | `idle` on 3 nodes, at `--scale` 0.001 and 0.2 | 730201, 730202 | 12,000 channels took 0.027 cores, and 2.4 million took 0.030. Both wrote 180 log entries in 30 s. |
| B18 | `restart` at 0.1 | 730203 | A restart took 51 ms after 30 s of traffic, and 163 ms after 300 s. Two points can't tell growth from noise, so the next run has twelve. |
| B18 | `restart` at 0.05, with a restart every 30 s | 730206 | 131, 161, 126, 187, 92, 84, 84, 74, 58, 95, 75 and 132 ms |
| B19 | `churn` at 0.2, for 300 s | 730204 | 888,785 deaths. The three nodes wrote 19,650 tombstones, and 5.1 million index entries. |
| B16 | `tidewell-failover` at 0.1, on 8 nodes | 730205 | No send failed, and the longest stall was 340 ms. That is too small to judge the row. |

## Bugs that aimed cases found

Cases for these bugs were written separately, against the same commit. 24 of them were run again for this check, and each showed its bug. The one for D61 was not.

| Rows | What happens |
|---|---|
| B2, D37 | After a restore, an old machine that is powered on again makes the restored nodes set their data aside, with what they have acknowledged since. |
| C31, D28, C33, B15 | With reads of 8 ms, a backlog of 600 messages is never delivered, leaders hand over again and again, and status says healthy. |
| C32, D29, D33 | A shard of tiny messages is never copied from a cold disk. Over a link of 40 Mbit/s, a rebuild repeats its chunks. |
| C31 | A salvage gives a survivor a removed node as its only witness, and its shards stay down. |
| D19, B15 | Reads of other shards hold up a failover for 24 s. Backlogs starve the reads of their connection. |
| B8, C25, C24 | A group that is added later escapes a suspension of all groups. A holder's `resume` ends a parking. |
| D14, D8, D12, D39 | After a change of a topic, a listing misses a new group's channels, a raised limit still refuses, and a shorter `history` keeps old messages. On full disks, a new group's pool is lent nothing. |
| C28 | A read since a time leaves out messages in Python, and on the command line if the time has an offset. |
| D30, D54 | SIGTERM leaves HTTP appends unanswered. A stalled live reader delays a new one. |
| D61, D64 | An interruption can leave a conversation suspended. Readers end a living writer's answer after an outage. A Claude session that expires in use comes back as its tail. |
| No row | After a salvage, status calls shards with one copy healthy, and `--move-rate` holds their rebuild back. The systemd unit restarts a replaced machine for ever. |

## The verdicts

| Verdict | Rows | Which |
|---|---|---|
| Held | 82 | B17 to B19 only at the sizes above |
| Broken | 44 | B2, B8, B9, B14, B15, C24, C25, C28, C31, C32, C33, C37, C38, C39, D8, D10, D12, D14, D15, D16, D17, D19, D21, D23, D25, D28, D29, D30, D31, D33, D37, D39, D42, D45, D46, D54, D56, D57, D58, D60, D61, D62, D63, D64 |
| Not checked | 2 | B16, C35 |

A row that a known issue of d143c8d contradicts counts as broken. B4 holds again since [725](725-a-commit-after-a-release.md). Changes after d143c8d have not been through this check.
