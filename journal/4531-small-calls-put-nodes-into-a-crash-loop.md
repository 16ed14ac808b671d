# Small calls put every node into a crash loop

**Found by** an independent test, in three forms: sends to a topic with 32 groups, adding 31 groups to a large topic, and sends to records with 1,024 producers. Each start replayed the log and was killed again.

**Cause.** A checkpoint holds every changed record three times, and an unread key for each of its groups. What started a checkpoint and what refused sends counted only the log, and nothing bounded a replay.

**Fix.** Applying and looking up wait at [bounds in real bytes](4530-one-budget-for-records.md), and a checkpoint begins by memory too. A small node also checkpoints after less log, since a start reads that into memory.

| Case, on six busy cores | The node's memory | Before | Peak now |
|---|---|---|---|
| `many-groups-outgrow-a-checkpoint-s-memory` | 4 GiB | 11 kills | 678 MiB |
| `adding-many-groups-outgrows-a-checkpoint-s-memory` | 2 GiB | 11 kills | 585 MiB |
| `tiny-sends-to-records-with-many-producers-outgrow-memory` | 2 GiB | 65 kills | 1,194 MiB |
| Folders that `38686322` had left in the first loop, after 9 kills | 2 GiB | | 757 MiB, and replayed in about 40 s |
| Folders that it had left in the third, after 19 kills | 2 GiB | | 1,260 MiB, and replayed in about 15 s |

**Cost.** Such sends are taken only as fast as checkpoints save them. The first case's 800,000 took 64 s at a load of 40, where the independent test's took 8 s and then killed the nodes.

**Tests.** The scripts in `memory.rs`, with the mutants `memory-replay-takes-no-checkpoints`, `memory-ignores-unread-keys` and `memory-lookups-ignore-full-tables`.
