# A replica stayed without room while all disks were full

**How it showed.** A node was away for a while, and all nodes restarted ([238](238-calls-wait-for-a-handover.md)). Its replica needed a transfer, and waited for room for good.

**Cause.** A replica discarded its old copy only if the new one would leave the disk with room to spare. A shard that has filled its disks never does.

**Fix.** If the shard has no majority with room, and no other shard relies on this node's room, it is enough that the new copy leaves the reserve and the room for a merge.
Such a transfer could already go that far. Both other voters must still have more than the copy that goes.

**Test.** `disk_space::a_replica_that_needs_a_transfer_catches_up_although_all_disks_are_full`.

**Cost.** A copy that is only a little behind is discarded, and the whole shard is sent again.
