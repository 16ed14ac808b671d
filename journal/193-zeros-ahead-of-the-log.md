# The log thread writes zeros ahead, in small pieces

This replaces the choice of [060](060-the-logs-files.md).

## The problem

Once the engine no longer slept, the sync was most of a message's wait. A sync that extends its file also writes the file system's
records, and the 40 nodes of `tidewell` managed only 13,000 of those a second on their one disk.

Entry 060 had rejected zeros because they hurt the tail. There, another thread filled whole segments, in bursts.

## Options

A batch of up to 64 KiB that extends its file is now followed by 512 KiB of zeros in the same sync. These are single runs of 10 s on
a development machine, with no sleep in the engine. The `tidewell` run without zeros had no idle channels, which favours it.
The log without zeros is `5a554a9`.

| | p50 | p99 | Syncs a second | Written |
|---|---|---|---|---|
| `tidewell`, no zeros | 6.6 ms | 13.7 ms | 13,400 | 205 MB/s |
| `tidewell`, zeros | 3.3 ms | 7.6 ms | 29,600 | 394 MB/s |
| `dense`, no zeros | 9.2 ms | 20.6 ms | 1,800 | 212 MB/s |
| `dense`, zeros | 6.9 ms | 23.0 ms | 2,700 | 317 MB/s |

We tried no other size than 512 KiB. We did not build direct IO, because backlog reads would then go to the device.

## The choice

Zeros, because the wait comes before other costs. A node writes nearly twice as much until `history` has passed and it reuses old
files. Large batches get no zeros, so a disk whose bandwidth is the limit stops paying for them. Zeros are also skipped when the disk
is short of room, and never use the reserve.
