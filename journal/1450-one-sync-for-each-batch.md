# One sync for each batch: a file's old sectors do the work of filler

## The problem

[Filler](300-damage-to-the-last-batch.md) let a start tell a torn batch from a damaged one. But `dense` wrote its log twice, 4,700 B for a message of which the three logs need 1,970.
Batches over 64 KiB got no filler and took two syncs. Entries' checksums were computed under the lock that workers now share.

3M messages a second are 500 MB/s for each of three logs. A copy into the buffer, a copy into the page cache and three passes of hashing should take about a third of a core for each.
The disk is the limit.

## What the disk can do

The commit "Add a probe that compares ways of writing a log" has a bare writer in C. These are ranges of three runs of 1.5 to 3 s on a 32-core EPYC VM, on ext4 without a journal and with `discard`.
The host stole up to 3.5 cores in the third run of the last two columns, so its worse figures are in brackets. Times are a batch's p50; p99 in ms, and × is bytes written for each byte of log.

| Way | Most, GB/s | 3 × 500 MB/s | 3 × 38 MB/s, as in `dense` | 40 × 3 MB/s, as in `tidewell` |
|---|---|---|---|---|
| Append | | 2–19; 17–38 | 0.5; 0.9, ×1.36 | 2.2; 4.5–6.1 (3.8; 10) |
| `fallocate` | 1.35–1.51 | 3–18; 19–39 | 0.5; 0.8–0.9, ×1.37 | 1.9–2.2; 4.6–5.6 (3.5; 10) |
| `fallocate`, `O_DIRECT` | 1.21–1.32 | 19–21; 37–38 | 0.45; 0.7 (0.8; 3.9), ×1.2 | 1.7; 5.4 (2.7; 7.6) |
| Recycled after `ZERO_RANGE` | 1.44–1.61 | 2–19; 21–36 | 0.5; 0.9, ×1.36 | |
| Filler | | | 0.25; 1.1–1.3, ×2.57 | 1.2; 5.1–5.4 (2.2; 12) |
| **Recycled** | **2.62–2.92** | **0.5–1.0; 1.1–2.1** | 0.3; 0.6, ×1.5 | 1.0–1.2; 2.1–2.6 (2.0; 6.0) |
| Recycled, `O_DSYNC` | | 0.5–0.6; 1.3–1.5 | 0.3; 0.5 (0.3; 1.1), ×1.5 | |
| Recycled, writeback begun every 256 KiB | | 0.5–0.9; 1.0–1.8 | | |
| Recycled, `O_DIRECT`, no rounding to pages | 1.84–2.42 | 0.4–0.6; 0.8–1.4 | 0.3; 0.5 (0.6; 3.7), ×1.02 | 1.2; 2.5 (2.2; 6.1) |

**Our first guess was wrong.** We had planned to drop recycling, since a new file holds only zeros and no erased message. That would have halved the bandwidth and made the tail ten times as long.

`O_DIRECT` halves the CPU, by 0.13 cores for each log at 500 MB/s, but would send every read of recent history to the device. `O_DSYNC` gains nothing. So the page cache and `fdatasync` stay.

## Telling a tear from damage

With one sync, a torn batch can be known only by a sector that still has what it had before.

| Option | Verdict |
|---|---|
| Only new files, in which that is zeros | Too slow, as above. |
| A stamp and a checksum in every sector | Exact, but every read would have to take them out again. Not built. |
| Any sector that is wholly wrong counts as old | A misdirected write would pass for a tear. Not built. |
| **Hash each sector of a file when it is recycled** | Chosen. It is as exact as filler, for a 128th of the bytes. |

A client can send sectors that equal the old ones, which would make any damage pass for a tear. So the header counts those.
The file's length is kept ahead of the log, so a short file is still damage. Batches within the filler have format 5's header, so no code reads only old segments.

A quiet log still writes filler into new files, since syncs would otherwise take 2.2 ms in place of 1.2. A busy one does not.
The special case for [slow disks](670-filler-that-kept-a-disk-slow.md) has gone, because their large batches now take one sync anyway.

**What is weaker.** In a new file, damage that makes zeros can imitate a tear in a batch that outran the filler. An unsynced receipt behind the batch rules that out, unless a power cut takes the
receipt or the zeros cover it too. Either is the same on disk as a rollback, and is left to the witnesses. Closing that gap takes filler or a second sync.

## Results

The same machine, old and new alternately, three runs each. `examples/log.rs` is the real writer with real reclaiming, for 3 s. The scenarios ran for 10 s, with 200,000 talking channels and no idle ones, and so recycled nothing.
Under 0.04 cores were stolen, except in `tidewell`.

| | Before | After |
|---|---|---|
| Writer, 3 × 500 MB/s: p50 in ms | 1.35, 1.74, 1.49 | 0.85, 0.62, 0.80 |
| p99 | 16.2, 25.0, 19.8 | 3.6, 2.2, 5.0 |
| CPU seconds in 5 s, with reclaiming | 8.1, 6.2, 6.6 | 8.6, 7.9, 8.1 |
| Writer, offered 3 GB/s: MB/s | 1,904, 1,851, 1,781 | 1,960, 2,212, 2,013 |
| `dense`: bytes for a message | 4,722, 4,760, 4,739 | 2,759, 2,793, 2,799 |
| p50 in ms | 4.05, 3.55, 3.74 | 4.77, 4.51, 3.95 |
| worst-window p99 | 17.2, 10.1, 11.1 | 14.7, 11.3, 10.2 |
| `tidewell`: p50 in ms | 6.1, 5.7, 6.3 | 5.8, 8.2, 5.7 |
| worst-window p99 | 15.3, 12.4, 16.0 | 12.1, 16.2, 11.3 |
| stolen cores | 0.6, 0.4, 1.0 | 0.5, 2.6, 0.3 |

CPU for a message did not change in either scenario. **`dense` pays about 0.7 ms at the median** for its 41% fewer bytes, while it writes new files.
Its gain is from dropping filler alone. The writer's is from one sync and from more spares together, which we did not measure apart.

The commit "Try paced syncs, larger segments, and new segments without their syncs" has three more options. Each was measured by itself, on top of "After".

| Option | Result | Why not |
|---|---|---|
| A busy log syncs once a millisecond | `dense`: 2,647, 2,699 and 2,692 B, at a p50 of 4.29, 4.16 and 4.13 ms | 4% of the bytes, for a wait that a fast disk would show |
| Segments of 128 MiB | Writer's p99: 2.1, 2.5 and 1.9 ms | About 1.5 ms, but reclaiming, transfers and a start each hold a segment in memory |
| A new segment without its two further syncs, as an unsafe bound | Writer's p99: 5.5, 3.0 and 4.2 ms | No gain, so no thread prepares segments |

Hashing the next batch while one syncs was not built. It could save about 0.1 ms of a batch at 500 MB/s. It is the next thing to try beyond 2 GB/s, where the writer is a quarter below the probe.

## Afterwards: new files pay again

[The review](1510-seventh-review-of-changed-tests.md) showed that one zeroed sector after a power cut could drop an acknowledged batch, which format 5 had prevented, and that two fault tests had been loosened to allow it.
No speed is worth that. So a receipt over zeros is now synced before its batch is reported, and small batches in new files get filler again, busy or not. Both tests are as strict as they were in format 5, and the known issue has gone.
New files therefore cost what they did before, and all of the gain is in recycled ones. The design without that is `ce99cd59`.
Six scripts with slow disks then failed, because their large batches took two syncs. So the filler for slow disks is back too, with its tests.
