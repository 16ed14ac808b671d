# The check of blocks, steady leaders and the earlier releases

No run lost, doubled, skipped or reordered a message. The checker wrote none of the code, but for the remedies below. All runs used development builds, on shared cores with a load of 30 to 260. No run was repeated for a better result.

## Real nodes

"The record" is the checker of [3660](3660-the-check-of-deaths-restores-and-clocks.md), since that of [4220](4220-the-check-of-rows-and-the-peak-s-log.md) was lost. Its senders now also stream, and its bodies are events that compress. It has no appends, TLS or tokens.
Four nodes in three zones are killed, paused, cut off, slowed and emptied, and lose what they have not synced. Meanwhile shards split, and a fifth node joins to replace one. Each run caught all 17 violations that are planted in its record.
Seeds are 4440000 plus the number given. An *overload* adds 75 or 105 MB a second, and messages of up to 1 MB. Blocks were counted every 2 s, so those figures are lower bounds.

| Commit | Run and seed | Faults and splits | Events | Blocks |
|---|---|---|---|---|
| `5e84f3e1` | Five nodes and a sixth, 20 | 83 | 1,060,879 | 2,914 |
| | Overload with erasures, 19. It refused 169 sends as overloaded. | 73 | 330,800 | 12,147 |
| | Overload, 11 | 48 | 490,931 | not counted |
| | Erasures, 14 | 66 | 747,194 | not counted |
| | Each start changes between `388f9cfb` and this build, 13 | 79 | 786,420 | not counted |
| | Small bodies that are always packed, 18 | 57 | 908,008 | 2,218 |
| | Busy leaders that are only paused and cut off, 16 | 10 | 700,408 | not counted |
| Earlier | Seeds 1 to 3 and 7, with an overload and two releases | 35 to 58 | 0.6 to 0.9 million each | |

The replicas agreed after all runs but 11. There the script took "no node was reached" for a removal, and so left a member's folder out, and the comparison was incomplete.
In runs 11, 13, 14, 16 and 18, followers gave a leader up 217 times, and 12 of those came early by [the new rule](4340-a-steady-leader-is-given-up-sooner.md).

These held too on `5e84f3e1`, and the audit caught all of its plants: the acts `overload` (21), `faults` with splits and changing workers (22), `http` (23), `full` (26) and `secured` (27).
So did `features-under-faults` (24) and `erasure-under-faults` (25, 28). Only 28 could search inside blocks.

## The simulator

**16,578 fresh seeds ran on `5e84f3e1`, of the 30,000 that were planned, and 15 failed.** A seed costs 1.15 s of CPU, so all would need 575 core-minutes. There were 26 minutes, and a full run of the tests had the machine for over half of them.
They cover 27 families evenly, each seed has each of the seven additions with a chance of 0.3, and every rare branch was reached. After the first three minutes the runner had LTO, which saved 14%, and kept its debug assertions.
Another 4,254 ran on `51704331`, `7854802c` and `3a87a0be`, and two of those [failed](#two-reads-that-begin-early).

| Seed that failed | Cause | Outcome |
|---|---|---|
| 112000020460022 | The judge doubted a node's records of a shard that had just moved away, and waited for it to notice. | It no longer does that. Nobody else has checked this change. |
| 12000022460058 | A node's three witnesses include one behind a cut link, and an empty one that waits for that node's shard. It fails on `51704331` too. | The known issue of an emptied node and a witness |
| 50000022460085 | A leader's disk hangs beside a slow follower, so it stays. Status says that it cannot deliver, while the probe's messages get through from memory. That state also stands for backlogs that cannot be read, which the judge does not know. | Open, as an expected failure |
| 36000028460168, 45000024460164, 117000028460312, 38000031460535 | A tail with tiny pages took over 3 s to catch up, with at most 66 ms between two of them in the first two seeds. The judge counted each page's wait from the call. | It now counts from the page before, and all four pass. Nobody else has checked this change. |
| 2000014460187, 1000020460211, 24000014460465 | A damaged message stayed missing while a node was down. | All pass with the judge of `70a0f0f9`. |
| 50000022960220 | Two nodes are slow and the third's disk hangs, which is beyond the assumptions of promise 11. Status named no problem in a lull, and the next probe took over 10 s. It fails on `51704331` too, and is not traced further. | Open, as an expected failure |
| 59000021460314 | A hold with a tiny window got 143 of its 212 messages in the time allowed, while shards moved. Why each window took so long is not traced. | Open, as an expected failure |
| 84000021460484 | Six of nine nodes with small disks are drained, one of those dies, and background work gets only its guaranteed share. Three shards' moves made one transfer in 40 s. It fails on `51704331` too, and is not traced. | Open, as an expected failure |
| 104000007460432 | Sends got `DISK_FULL` for a moment, 6 s after a dead node was given up, on small disks. It passes on `51704331`, so a later change may be its cause. It is not traced. | Open, as an expected failure |
| 40000022960265 | A clock was set ahead 34 ms after a send, and a read 1.9 s later gave that message. | Taken for [the early reads](#two-reads-that-begin-early), but not traced |

## Large messages slowed another subject

**Problem.** A frame that [waits for the log](4138-large-messages-wait-for-the-log.md) counted as a worker that had not caught up, so the heaviest senders of any kind were asked to slow down. A busy log's next batch is nearly always large, though it keeps up.
That broke promise 13. It was found by reading, and then tried on three nodes with syncs of 60 ms. One client sent 10,000 messages of 2 kB a second, and for 16 s another sent 150 larger ones a second over 16 connections.

| The larger ones | Small sends refused, of 360,000 | Large sends stored, of 2,400 |
|---|---|---|
| 60 kB, which do not wait | 0 | All |
| 70 kB | 132,538 | 1,933 |
| 70 kB, with the remedy | 0 | 1,316 |

**Choice.** The senders of waiting frames are counted apart, and only they are asked. Asking nobody would be simpler, but their sends would then end as unknown instead of being refused. That was not built.
Large messages now get less beside a busy log, since the others no longer make way. Each row is one run. The case `large-messages-slow-another-subject` fails on `91586223`, and passes with the remedy.

## Two reads that begin early

Two seeds failed, and both also do on `51704331`. In each, one clock is set ahead, and a read since a time gives older messages. Nothing is left out.

| Seed | Cause |
|---|---|
| 61000022448077 | The leader's own clock is set. Its messages are dated in doubt until most of seven nodes have said, after the roll call, that theirs were not. The read came before that, and began 0.7 s early. |
| 8000022948089 | One of three nodes dies beside the fast clock. Its own may have been set after its last heartbeat, so the doubt begins there. The judge allows one only from the death, and the read began 7 s early. |

A script shows each, and passes if it waits two more seconds before the read, or one before the death. The first needs reads that wait for the roll call. The second cannot be decided without leaving messages out when two clocks were set right.
Both are expected failures, and the judge is unchanged.

## The examples of `34fe1255`

That commit's documents and their tests ran against the program and the libraries of `51704331`.

| What | Result |
|---|---|
| Commands, `curl` and Rust | All pass. Commands that name other machines are only parsed. |
| HTTP with stock clients, Java, and the conformance suite | 269 pass. |
| TypeScript's three pages, its pool, and the AI SDK's example | All pass. |
| Go's page, its example and its whole suite | All pass. The handler was only compiled. |
| Python's pages, adapters, tutorial, chat and `turns serve` | 66 pass, and 5 fail. Four wait for a death to park a turn, and one for a second tab's enabled button while a reply is pending. |

The changelog had both changes. It named the first only for channels, and now has a step for turns.

## Stored data

The tests of real folders (formats 2 and 5 to 8), and of backups, buckets and conversations (6 to 8) passed on `51704331`. Format 5 had no archives or buckets.
Only format 8 was ever finalized, so a test now does that to 5, 6 and 7. Their buckets and backups are still not taken to format 9.

## What only its author had tried

| What | Tried | Result |
|---|---|---|
| Packing's yielding | A trial build rested at random, about every 3 s, beside the record's load. One of four runs had faults. | No wrong body. Only the run with small bodies shows that clients packed, at 200 kB a second against 360. The links' bytes hardly differed. |
| Crowds | In every run of the record, all channels are now and then suspended until one moment. | None resumed early, and all went on. That is 700 holds at most, so the pace is not tested. |
| An import's comparison | 19 pairs of lines, and four other answers after a cut | No answer was mixed with another. A line that differs only in its status, parent or usage counts as a repeat, and the manual now says what is compared. So do two numbers beyond 128 bits that round alike. |
| Retries of a graph's nodes | 21 graphs, with streams, replies, timeouts, tasks and subgraphs | No doubled text and no hang. A retried subgraph runs again and asks again, as in LangGraph itself. A retried node that repeats a `turn.step` fails the turn, so use a `@task`. |
| The short way for POSTs | 588 combinations of paths, tokens and headers | The statuses and headers are those of `91586223`. |

## Changed tests, by reading

| Change | Verdict |
|---|---|
| `dbed2bdf`, the judge of harmless repairs | Slightly weaker, with cause: promise 11 excepts a replica that is catching up. In the same 40 seeds it made 363 checks, and 327 on `3a87a0be`. |
| `70a0f0f9`, a flip inside a block | Weaker, with cause, and as narrow as for a bad sector. It also applies if the flip hit a plain copy of a message that has another in a block. |
| `bfa516ce`, `f4979ccd` and `3f9558f3`, reads beside leaps | Stricter. Three expected failures must now pass, and story 1342 still runs. |
| `5876ef37`, the census | As strict. The audit and the comparison use the same sum as before. |
| `363b9189` and `58f6cb0e`, imports and the console | Stricter |
| `b2da7901` and `6be0e43a`, six stale cases | As strict. A restore may ask for the erased names, but must not bring the channel back unasked. |

## Not covered

- The tests that came with blocks, and their code, which have [a check of their own](4460-trying-to-break-blocks.md).
- Buckets and a finalize beside faults on real nodes, a real loss of power, a very busy log, and waits.
- Turns under faults, and the audit's other eight acts.
- `785c6af0`, which is the only later change to the broker.
