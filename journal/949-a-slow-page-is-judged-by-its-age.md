# Open: a slow page is judged by its age

**How it showed.** A tester found it, as [815](815-pages-on-slow-disks-again.md) tells. Where all disks took 20 ms for a read, a page of 6 s was never served, and moved leaderships about 80 times.

**Cause.** A page that was slower than 15 ms a message never paused, so that a node with the only slow disk would be found to have stalled.

**Fix.** Such a page now pauses for as long as it will end within 7 s of its first turn. The estimate includes its waits between turns, so pages that share a disk and will all be late stop pausing.
Its pauses also excuse no read that waits behind it. Those two rules keep what the first attempt lost: `one-slow-disk-fails-every-page` passes, also with `READERS=12 MESSAGES=60`.

| Option | Why not |
|---|---|
| End a page early | The protocol says that a page ends only at its limit, at 1 MiB or at the channel's end. A read of the last 50 messages would silently give fewer. |
| Stay reluctant for a minute after a stall | All shards would gather on one node, which could then hand them to nobody if its disk hung. |

**Tests.** `page-on-slow-disks-moves-leaders` passes. `a_page_on_a_slow_disk_shows_progress_while_it_will_end_in_time` has the mutant `reads-slow-page-never-pauses`,
and `pages_on_a_slow_disk_are_no_stall_but_a_read_that_waits_behind_them_is` has `reads-slow-pages-excuse-a-queue`.

**Cost.** A node with the only slow disk keeps its shards while its pages take under 7 s, where it gave them up at 3 s.

**What is left.** A page that needs over 7 s on every disk still moves leaderships, and so do reads that wait 3 s behind slow pages. `long-page-on-slow-disks-moves-leaders` is expected to fail.
For that, beats would have to say how slow each node's reads have been, which has not been tried.
