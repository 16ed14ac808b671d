# Volumes that return after a slow reboot leave nodes waiting

**How it showed.** A tester of [977](977-records-on-a-temporary-folder.md) let 12 s pass before two of five nodes booted without their volumes. After a restart of all on their latest disks, the other three waited for a vouch,
and 6 of 10 shards served nobody. Nothing is lost.

**Cause,** by reading. The three had excused the two. A provisional record counts in full for the recall of an excuse, and is then entrusted. So the returned volumes seem to have forgotten it.
The same follows if the three restart while the two are on empty folders.

**Fix.** Since [1120](1120-a-returned-volume-revived-an-excuse.md), a provisional record counts for nothing, so there is nothing to entrust. That entry has the cost.

**What lost.** To go on counting such a record for a start, and only not to entrust it. In the witness model, a rolled-back disk then started on the word of returned volumes.

**What is left.** A node that was vouched for does start on such a record. If the volume then returns as that node restarts, the witness counts as forgetful.

**Test.** `slowly-returned-volumes-leave-nodes-waiting` passes. The tests of 1120 fail if such a record counts.
