# A page on disks slower than 15 ms moved leaderships again

**How it showed.** The tester of [808](808-a-crawling-disk-kept-its-shards.md) found it. In `page-on-slow-disks-moves-leaders`, all disks take 20 ms, and a page that needs 6 s was never served, with about 80 handovers.

**Cause.** That fix let no page pause below a fixed pace, however little of it was left.

**Fix.** A page pauses if its rest will take at most 15 s, which is a caller's usual deadline.

**Test.** `a_read_or_a_list_on_a_slow_disk_pauses_and_gives_the_same_in_the_end` has its 40 ms again. 808 had lowered that to 14, which hid this. It also weakened `a_long_read_that_makes_progress_is_no_stall_until_it_hangs`, which is restored.
The first test expects fewer pauses than it did in 804, because a turn now has at least 8 items. The test of 808 now has a disk of 1 s a read, since its 30 messages at 100 ms are such a page as must be served.

**Still open.** A page that needs longer still counts as a stall. That is right if one disk is slow, but if all are, every try moves leaderships. A node would have to know that the others are no better, which was not tried. `page-on-crawling-disks-moves-leaders` is expected to fail.
