# The index is synced in small pieces

This continues [195](195-the-tail-of-dense.md).

## The problem

`dense` had a worst-window p99 of 12 to 18 ms against a target of 8. With checkpoints made rare, the seconds without one had a p99 of 3 to 4 ms,
and the seconds with one had 10 to 16 ms. With the data folders in memory, the worst window was 5.1 ms although checkpoints ran as usual.
So a checkpoint hurts through the disk. `lsm-tree` syncs a table once, when it is complete, and the log's syncs wait behind those megabytes.

## Options

These are single runs of 15 s on a quiet 32-core EPYC machine, without the idle channels, and with switches that no commit holds.

| Option | Worst-window p99 | Kept |
|---|---|---|
| No change | 16.8, 11.4 ms | |
| Sync a growing table after every 256 KiB (`c0a45f7`) | 6.5 ms | Yes |
| The same, with a pause between collecting two shards (as in `b730795`) | 7.1 ms | No |
| The same again, with a lower priority for the checkpoint thread and a rest after each piece | 9.3 ms | No |
| Commits wait 20 ms for other traffic in place of 5 ms | 16.5 ms | No |

With the idle channels, a checkpoint after 32 MiB or 1 GiB in place of 128 MiB gave 11.5 and 10.4 ms, beside 11.7 ms. Holding a commit's answer for 10 ms, so that it
shares a packet, gave 11.7 ms against 12.2 and used 5.5 cores against 5.8. It slows an application that awaits each commit, so we removed it. It is in `9aa36c8`.

## What it gave

**The full scenario gained far less than the short trial promised.** `04d0cee` and `4b345a7` ran alternately for 45 s each.

| | `04d0cee` | `4b345a7` | Target |
|---|---|---|---|
| `dense` p50 | 10.0, 9.2, 8.8 ms | 2.8, 2.8, 2.9 ms | 2.5 ms |
| `dense` worst-window p99 | 22.4, 17.7, 24.7 ms | 13.8, 23.3, 11.9 ms | 8 ms |
| `tidewell` p50 | 9.3, 8.4, 8.4 ms | 4.3, 4.6, 4.2 ms | 5 ms |
| `tidewell` worst-window p99 | 17.8, 14.1, 13.8 ms | 10.2, 11.1, 8.5 ms | 12 ms |

In all three new runs of `dense`, the worst window contains seconds 22 to 27. We suspect that the three nodes then merge their indexes together, but have not confirmed it.
The median of `tidewell` came under its target when the engine began to sleep only after waiting for a core for a quarter of the time, in place of a tenth (`a2025c8`).

## `streaming` and `frugal`

Both are limited by CPU, and both still miss their targets of 15 and 25 ms.

- In `streaming` the engine's one thread is full. Waking the apply threads for 16 KiB of entries in place of 192 KiB took one short run from 92 to 68 ms, and holding
  all answers for 10 ms gave 88 ms. `41ee45a` uses 64 KiB, and decodes a record once for a checkpoint in place of once for each message. One run of 45 s then had **82 ms**, so it gained nothing that we can show.
- `frugal` runs at the very limit of its three cores, so a run either holds or falls behind for seconds. One run of 30 s had 3,080 ms at `e01659d`, and one of 45 s had 1,982 ms
  shortly before `7f70b17`. That commit keeps the apply threads asleep while cores are short, and its one run of 30 s had **61 ms**. One run each does not prove that it is the cause.
