# The check of workers, the new log and erasure

This check was made by a model that had written none of the changes since 627e569c. No run showed a lost, repeated, reordered or wrong message.

## What it found

**A founder could lose its votes in a crash.** In the fresh seed 13710071, node 2 lost power 0.4 ms after it first served. Node 1's disk was wiped 4 s later, and shard 3 never had a leader again.
A start that finds any replica in its log founds no others. That was right while a step's appends were one batch. With workers a batch can end between two shards' first notes, so node 2 came back
with no vote in shard 3. A founder now names all of its replicas in one note first. The seed no longer failed after later commits had shifted its timing, so the test is a script.

**Development builds panicked on each replica of a shard.** In the audit's `failovers`, two of three nodes ended before the first fault. A worker had died on a channel
that was busy enough to be kept decoded, and its successor committed the message. That clears the attempts but left their reason in the record, and only the encoding dropped it.
So the assertion that a decoded record equals its encoding failed. A release build has no such assertion, and shows no stale reason, since each new attempt replaces it.
Every change now drops stale reasons. The test that compares decoded and encoded replicas had no `fail`.

**`reproductions/run` cleared `RUNNEL_SHUFFLE_WORKERS`,** so a case that was asked for shuffled workers silently had none. It now passes that and `RUNNEL_WORKERS` on.

**Seeds 22362110 and 22365037** had been [pinned to one worker](1430-workers-that-pause-together.md). Workers cause neither failure.

| Seed | With several workers | Now |
|---|---|---|
| 22365037 | It passes with the allowance that its test has had since [1305](1305-tests-of-assumptions.md). The example `run` gives no allowance, and there it fails with one worker too. | Its test runs it both ways. |
| 22362110 | Node 3 has lost its disk. Node 1 is drained, and is cut off and then stopped while shard 1 exchanges it for node 5. That shard needs a majority of its old voters 1, 2 and 3, so it has no leader, and the empty node 3 waits. Node 4's witnesses are 1, 2 and 3, so shard 3 stops as well. | A known issue, with this seed as its expected failure |

The second is the wait of [1201](1201-thirty-thousand-fresh-seeds.md), which a shift in timing had hidden. The table of failures allows it. The judge does not, because it counts a joining node
towards the majority for which an empty node waits. I left the judge as strict as it is. To count an empty folder's records would lose data ([1120](1120-a-returned-volume-revived-an-excuse.md)).
A later shift in timing hid it again. So the seed must pass once more, and a script of the same story on four nodes is the expected failure.

## The runs

All are development builds with `RUNNEL_SHUFFLE_WORKERS=true RUNNEL_WORKERS=4`, on seven cores of a machine whose load was mostly 100 to 250. So they say nothing about speed.
The drawn faults of `tokens` were kills, restarts, pauses, cuts, empty and old disks, and evictions of the page cache.

| Commit | Run | Seed | Result |
|---|---|---|---|
| 0805ea87 | The exact model, with losses of power and with the usual faults | 150001, 150002 | held, 154,000 outcomes |
| 0805ea87 | `tokens` at 20,000 a second, 15 faults | 150003 | held |
| 0805ea87 | `overlapping-faults`, five nodes | 150004 | held |
| 0805ea87 | 800 simulator seeds of four families | from offset 700,000 | passed |
| 3edc0542 | `chaos` at a scale of 0.3, with `--history` | 150005 | held, with 33 of its 38 faults made |
| 3edc0542 | The audit's `faults` and `http`; its `salvage`, `agents` and `restores` | 150011; 150010 | held |
| 3edc0542 | The audit's `failovers` and `relays` | 150010, 150011 | **failed** with the panic above |
| 3edc0542 | `erasure-under-faults`, after an upgrade of a loaded and killed 4c8de10f | 150021 | held, 38 users |
| 3edc0542 | The modes `disks` and `calls`; the exact model with damage and losses of power; `overlapping-faults` | 150022 to 150025 | held |
| 3edc0542 | `tokens` at 80,000 a second, 15 faults | 150030 | held. It was overloaded: the generator made 5.6M sends and gave up 1M. |
| 3edc0542 | `tokens` through the Rust library at 20,000 a second, 15 faults | 150031 | held |
| 3edc0542 | `cold-rebuild` and `cold-replay` at a scale of 0.04, with a wipe, two restarts and a kill | 150032 | held |
| 3edc0542 | The stored folders of formats 2 and 5 | | opened whole |
| 3edc0542 | 1,630 simulator seeds of ten families | from offset 710,000 | 13710071 **failed**, as above |
| 3edc0542 | `erasure-under-faults` | 150042 | held, 54 users |
| eef89dbd, with the panic's fix | `erasure-under-faults`; the audit's `failovers` | 150043; 150010 | held |
| eef89dbd, with that fix | The audit's `relays` | 150011 | **failed** promises 11 and 12, as below |
| 1d45f4cc | `erasure-under-faults` after an upgrade; `tokens` at 80,000 a second | 150044; 150033 | held. The generator gave up 17,000 of 6.6M sends. |
| ecdcf070 | `erasure-under-faults` after an upgrade; the exact model with damage and losses of power; `tokens` at 40,000 a second | 150045; 150046; 150034 | held |
| ecdcf070 | The audit's `relays`, at a load of about 25 | 150011 | held. Python's longest wait was 9.2 s. |
| ecdcf070 | 1,500 simulator seeds of five families; the stored folders of formats 2 and 5 | from offset 720,000 | passed |

**The failure of `relays` has no proven cause.** While clients reached only the balancer, pulses of all three libraries took up to 32 s, and one status gave no report. The audit's direct client waited 2 s at most, and no answer was wrong.
The balancer is one Python process at a low priority, and the nodes logged three of its connections that had passed on no greeting in time. So it was probably starved.
On a quieter machine, that step passed with the same seed at 1d45f4cc and at 627e569c.

## Planted bugs

| Bug | Result |
|---|---|
| The log does not sync a batch of up to 16 KiB. | `erasure-under-faults` fails, because the cluster stops serving after losses of power. The case first ended with no verdict there, and now gives one. |
| Zeroing drops the part of a dead message that reaches beyond its slice of 1 MiB. | It **survived** that case three times, and all eleven of the store's erasure tests. I guessed that the case reclaimed every segment, and gave it lulls, which did not help. A slice is cut only where no living run reaches 4 KiB in a whole MiB. A new test of the store has such a segment, and catches it. |
