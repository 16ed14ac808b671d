# A move that never ended

**How it showed.** In `move-never-ends`, a shard was copied four times in two minutes, onto disks that were less than half used.

**The cause.** The sender kept the log after the copy's checkpoint only while more than 1 GiB was free. With a short `history`, that log had gone by the end of each copy.

**The fix.** It keeps that log until the disk is short of room, which is twice the threshold of a nearly full disk. That is also the moment at which reclaiming looks at every segment again.

**The test** is the store's `the_entries_after_a_transfer_are_kept_until_the_disk_is_short_of_room`.

**What it cost.** A move can take more of the sender's disk. One whose log does not fit above that mark is still repeated, until the load falls or `--move-rate` is raised.
