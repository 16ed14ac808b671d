# Records on a temporary empty folder hid a rollback

**How it showed.** A tester of [970](970-a-boot-without-volumes-condemned-them.md) found it. Of five nodes one was down, and two booted without their volumes. The other two acknowledged sends. Then the volumes returned, and one of those two was rolled back.
It served, and 40 acknowledged messages were lost. With no rollback, three nodes waited for a vouch after a restart of all, since two witnesses seemed to have forgotten.

**Cause.** The records of an empty disk counted in full, although its former disk could return without them.

**Fix.** A node that waits for leaders on an empty disk says so, in `Beat::is_provisional`. Its records then count only as the first mark of their run, so they confirm no write, and it is entrusted with nothing later.
There are two exceptions, without which it and the leader that it awaits would wait for each other. A disk that has taken part in a salvage is not provisional, and its former one is refused anyway. And a provisional record counts for the recall of an excuse.

**Corrected since.** [978](978-a-waiting-empty-disk-confirmed-writes.md), [979](979-slowly-returned-volumes.md) and [1120](1120-a-returned-volume-revived-an-excuse.md) found three gaps. A provisional record now counts for no recall,
and for no start unless an operator has chosen the disk.

**Cost.** A node confirms no writes while fewer than half of its witnesses are up on disks that count. That takes three of four that are down or empty. A vouch for an empty disk makes it count.
Seed 12000014 met that cost: of five nodes one was down, one hung and one was empty. No rule can both serve then and survive the return of the former disk, so the judge of availability now
counts no records of a witness that has an emptied disk and a shard without a majority.

**Tests.** `returned-volumes-hide-a-rollback` and `returned-volumes-leave-nodes-waiting` pass. `empty_disks_whose_former_ones_may_return_let_no_write_be_confirmed` has the mutant `empty-witness-confirms-writes`,
and `an_empty_disk_that_waits_for_a_leader_helps_to_recall_an_excuse` has `empty-witness-recalls-no-excuse`.
