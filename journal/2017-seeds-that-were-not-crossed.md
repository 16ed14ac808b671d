# Five families of seeds ignored splits and the bucket, and two went beyond the guarantees

**Found by** tracing seeds 6000023001310, 6000023000713 and 2000023022012, which ended suspensions early or put the log's time ahead.

**Cause of those.** While clocks leap, the nemesis reboots only one machine of several, since nothing can know the time once all have rebooted under wrong clocks. The blows at a split's steps knew nothing of that.
Each trace has such a power cut, two of them of a cluster's only node. On those machines the blow is now a kill, with the same draws, and the three seeds pass.

**Not crossed.** Small disks, second faults, crowded storms and both families of lasting faults took the offsets for splits and a bucket, and did nothing with them. So "every family crossed" had only run them four times.
They now split and use the bucket. Where promise 11 is judged, each half has a probe from the start, since a new one could not get its hold during a fault.

**Test.** `small_disks_lasting_faults_and_leaps_go_with_splits_and_a_bucket` requires splits and cold messages in each of these families.
