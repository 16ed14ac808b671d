# Volumes that return after a slow reboot leave nodes waiting

**How it showed.** A tester of [977](977-records-on-a-temporary-folder.md) let 12 s pass before two of five nodes booted without their volumes. After a restart of all on their latest disks, the other three waited for a vouch,
and 6 of 10 shards served nobody. Nothing is lost.

**Cause,** by reading. The three had excused the two. A provisional record counts in full for the recall of an excuse, and is then entrusted. So the returned volumes seem to have forgotten it.
The same follows if the three restart while the two are on empty folders.

**Not fixed,** and not yet tried. The fix to try is to entrust a provisional witness with nothing. That must not let a rolled-back disk start on the word of a returned volume.

**Test.** `slowly-returned-volumes-leave-nodes-waiting` is expected to fail.
