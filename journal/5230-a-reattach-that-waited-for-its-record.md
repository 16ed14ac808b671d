# 5230. A reattach that waited for its record did not keep pools away

**Found by** an independent test. After a split during a burst of attaches on slow disks, a pool was lent channels that a connected client held, all of the upper half.

**Cause.** A borrow is refused while a reattach of its channel has been read and not answered. That check found the channel's slot with `Table::peek`, which hides a slot whose record is still being looked up. So a reattach whose lookup was queued for over 3 s protected nothing, while the pool knew the channel from its sweep of the index. A split makes that likely, because the upper half begins with an empty table. A failover does the same if the successor has evicted the record.

**Fix.** The check uses `Table::slot_of`, which gives a loading slot too. The leader's other uses of `peek` need the record, or a hold, which has one.

**Wrong guesses.** The holder does not learn of the split too late, and its `Open` is counted while it waits. One lookup of 4 s did not show the bug in the simulator, and a long queue did.

**Test.** `a_holder_keeps_its_channel_while_its_reattach_waits_for_the_record`, which uses a failover. The finder's case with real processes failed in about half of its runs. It passed four times of four here before the fix, so it could not confirm the fix.
