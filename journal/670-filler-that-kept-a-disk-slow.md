# The filler for slow disks made them slower

**How it showed.** By reading [590](590-a-slow-disk-and-a-death-under-load.md), and then in two tests of the store. No data was at risk.

| Cause | Effect | Fix |
|---|---|---|
| A disk's speed was worked out from the batch alone, although the time included the filler. | After one slow batch, a disk that writes 8 to 16 MiB a second looked slow for as long as the load lasted, and so lost half of its bandwidth. | The filler counts as written. |
| The filler was topped up with every batch. | Each of 100 small batches lengthened the file, which makes a sync take about twice as long. | It is added in steps of 512 KiB. |

**Tests.** `log::one_slow_batch_does_not_halve_the_bandwidth_of_a_disk_for_good` and `log::small_batches_seldom_lengthen_the_file_although_syncs_are_slow`. The fixes cost nothing.

**What is left.** A disk that can't write 8 MiB a second is still taken for one with slow syncs, and writes its log twice.
