# Rows

A token of 100 bytes took 162 in each log and on each link between nodes, and 41 of those were its channel's name. From format 9 on, a leader binds
a handle to the name of a channel that is streaming, and logs its sends as rows with [nameless messages](3880-nameless-messages-in-the-store.md).
**The newest format is still 8, so rows are off.** The simulator reaches them, and so does a cluster of nodes with `RUNNEL_PLAY_NEXT_RELEASE=true` once it is finalized.

## Decisions

| Planned | Built | Why |
|---|---|---|
| Bodies apart from the commands, and rows in groups by session | A row is one command, with its message | No reader of entries changes. In `tokens` most groups would have one row. The other layout was not measured. |
| `Bind` carries a send | `Bind` follows a named send that has been admitted | A refused call binds nothing, and a send is logged in only two ways. |
| A term's first entry and a split unbind all | Only `Unbind` does, a sixteenth every 250 ms | A leader is also made anew within a term, after a split or a handover that failed. So it must cope with others' handles anyway: its `Bind` replaces what was there. |
| The table of handles lives in the summary | Handles are pinned slots, and are written into the summary for a checkpoint | The names are in memory once. A restored state loads their records before it applies anything. |
| A new rule for the backlog | None | [Journal 3820](3820-a-fold-repeats-its-sends.md) |

Rights, quotas, `previous` and fingerprints are checked as for any send. Sizes count the name. Erasure waits while a checkpoint has a dead name's handle,
a backup has no handles, and a salvage follows them to redate its rows.

## What it gains

Three alternating runs of `tokens` at 500,000 a second for 6 s: 100 agents, 12 shards, 6 cores for three nodes, data in memory, release builds without LTO. The steal was
0.01 to 0.09 cores, and the machine's other cores had a load of about 80. No run broke a promise or failed a send. Only the workers are compared, because other threads changed between the builds.

| | Workers, µs a message | On the network, B | p99, ms |
|---|---|---|---|
| Before | 6.92, 7.24, 7.17 | 678, 682, 686 | 34, 40, 32 |
| Streams and the ring, as they are on by default | 6.68, 7.29, 7.06 | 681, 680, 683 | 41, 39, 36 |
| Those, and rows | 6.33, 7.05, 7.32 | 614, 619, 620 | 37, 32, 47 |

The example `follower` ran five times in each form, all five forms side by side on 8 cores. These are nanoseconds for a send.

| | Runs | Mean | Log, B |
|---|---|---|---|
| Before | 424, 353, 383, 370, 364 | 379 | 162 |
| Streams | 419, 370, 420, 382, 397 | 398 | 162 |
| Streams and the ring | 354, 432, 338, 357, 409 | 378 | 162 |
| Streams and rows | 343, 393, 371, 418, 372 | 379 | 128 |
| All three | 335, 330, 370, 356, 344 | 347 | 128 |

**The bytes are won: 34 in each log, and 64 on the network. The CPU is not.** No gain in CPU exceeds the noise, where the prototype had 1.2 µs of 7.9.
Nothing was measured on a disk, at full size, on a quiet machine or with the quiet load.

## What is next

1. **Measure on a quiet machine, with LTO.** If streams and the ring still gain nothing with rows, take them out again: rows need neither.
2. **Find the rest of the prototype's gain.** It also had sends admitted without a `Call`, locations by stream in place of `Placed` and runs, and no outcomes at all.
   In a profile of `follower rows` before the ring, most of `apply_commands` was stalls in `State::warm`: at the session, the handle, the decoded record's entry, and the record. Those four
   stages wait for each other in every batch of 32, so warming a batch ahead is the first thing to try. One call in six still takes the long way.
3. **Before raising the format:**
   - With `RUNNEL_SIM_ROWS=1`, the script in `sorting.rs` fails, because a node sorts 4 segments where it expects 8. No answer is wrong. The guess is that `Unbind` makes small batches, and so sparse segments.
   - Backups, restores, salvages, `runnel compare` and `runnel erase` have not been run against real nodes that write rows, and nor have tokens with quotas.
   - No script aims at erasure's wait for a handle. The bytes of `Bind`, `Unbind` and `Row` are pinned only by their source, and `scripts/record-folders` needs a folder of format 8.
   - The simulator's `ROWS` and `RUNNEL_SIM_ROWS` can then go.
4. Appends keep their names, so HTTP's streams gain nothing yet. The leader's way for a topic with pools, which copies the record, should be timed.

## What has been run with rows

168 seeds of nine families, with splits, a bucket, low limits, small disks and damage; 160 seeds that finalize during a storm; and 97 scripts, about erasure, splits,
cold history, quotas and transfers, of which only the one above failed. The simulator's audits, which compare replicas, were on as ever. `smoke`, with its killed leader, passed on real nodes.
