# 1396. A review of the changes since `4c8de10f`

Someone who had written none of them checked the changed tests, and read the change for losses and wrong answers. No loss was found.

## Fixed

| Defect | How it showed | Fix, and what was rejected |
|---|---|---|
| A POST or PUT of 1 to 2 MiB that is not JSON was stored as two messages under `/v1/topics/`, so a holder or a worker got half. `4c8de10f` answered 413. | By reading. The new test got 201 and two positions. | Only `/v1/stream/` and producers' bodies are cut, as with arrays in parts. To refuse under all of `/v1/topics/` would lose the stock producer's bursts there ([1360](1360-bursts-of-the-stock-producer.md)). |
| A node crashed when a listing had to begin again after its connection had closed. Fair reads look up the connection's subject. | Seed 24000022, after other changes had given it a new course. | It is not begun again, which "List no page again for a connection that has closed" did meanwhile. A script now shows it without a seed. |
| A leader on slow links handed over after a stall of three round trips. It may stay for that long, but counted as unwitnessed after one, and the order in which the late answers came decided. | `a_leader_stays_through_a_stall_of_three_round_trips` began to fail. With 300 seeds in place of its 4, 44 failed. Whether `4c8de10f` had the race was not measured; the rule is the same there. | Witnesses get three round trips too, and none of the 300 fails. Nothing changes on links under 100 ms. Beyond that, a leader that is cut from its witnesses hands over up to 1.2 s later. |

`a_replica_that_needs_a_transfer_catches_up_although_all_disks_are_full` failed too, and was itself wrong. It took the control group's transfer for the data shard's, which came 13 s after the start.
It now waits for the data shard, within the same 60 s.

## The changed tests

A script listed every test function that had gone or changed. The cases, mutants and the simulator's judges were compared by their diffs. No fault test's seeds or load had been reduced, and limits were widened only where
an assumption now excuses a wait or a time's error ([1305](1305-tests-of-assumptions.md)). Each of those tests ends its fault and reads back. Four checks had become weaker, and are strict again:

- The simulator's model accepted an unknown outcome for any attach. Now only for the group and the topic that come and go.
- A lone disk that had overtaken its cluster was restarted before it met the others. A new test has them meet while it serves, and verifies the cluster's data.
- Nothing checked any more that a sound disk with an old identity file is not marked irreplaceable.
- `one-read-beside-a-hung-disk` no longer required quick service with the slow disk alone, which is within the assumptions.

Two things remain weaker. `crash-in-growth-blocks-a-repair` cannot tell any more whether its crash hit the moment, since the mark that showed it is gone. And a process test that reads within 10 s of writing
is now served from memory. The cases about slow or failing reads all wait longer, and three in four of the simulator's plain seeds keep nothing in memory.

## What held

| Part | How it was checked |
|---|---|
| The migration | Real clusters of `b01cabf`: a single node, one grown to four, one with a lagging node, and a salvaged one. The last two also of `04d0cee`. Each had parked channels, leases, a reborn channel and a `history` that changed twice. Every `read` and `inspect` was the same afterwards, also with each node stopped in turn, but for one back-off that had run out. Old offsets and leases went on, and a lease from before the salvage stayed lost. |
| Messages from memory | By reading. They are found by a log address that the present record gives, addresses are never reused, only applied entries are kept, and a transfer replaces the whole state. |
| Repair, and `commit_within` | By reading. An entry at or below a committed one of its own term is committed. Reclaiming keeps a segment for a damaged message that is held. |
| Short pages | By reading the callers in the HTTP server, the command line and the libraries. They go on by position, and none by count. |
| Generations, backup's choice of logs, arrays in parts | By reading. Whether an array goes in parts depends only on the request, so a repeat cuts it in the same places. |

**Wrong guesses.** A founder that must save before it pulls seemed never to ask for that checkpoint, which the edit to the unit tests of transfers would have hidden. It has unsaved changes from the start, so it asks.
A salvaged cluster of format 2 seemed likely to refuse its readers' bare offsets, but its messages count as of their life's own generation.
