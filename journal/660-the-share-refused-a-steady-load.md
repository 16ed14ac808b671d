# 660. A subject's share refused a steady load on a well-filled disk

**How it showed.** By reading [600](600-one-subject-filled-the-disks.md), and then with the real broker and reports of a disk that got no fuller. The attempt to show it with processes found [665](665-a-delete-gave-no-share-back.md).

**Cause.** A subject's count was an hour of its writes, whether or not they were still on the disk. Once the disks were nine tenths full, a busy subject with a short `history` was refused although they were
getting no fuller. A refused count is never forgotten, so that lasted. If an attacker had filled the disks, the busy subject was refused with it.

**Fix.** All that a subject stores through a node is on that node's disk. So at the end of each minute, a count keeps no more of that minute than the disk lost in it. Reclaiming comes in lumps, and
those would still add up, so a count is also cut to what the disk has lost since its recent best.

**Tests.** `shares::a_subject_is_not_refused_on_a_well_filled_disk_that_gets_no_fuller` among the hostile tests, with the mutant `bounds-reclaimed-data-counts`. In `writers.rs`, a third of 60,000 messages a second goes on
for a day before an attacker fills the disk, and for a day after it.

**Cost.** A filler is not charged for room that others give back in the same minute.

**What was left.** The minute under way counted in full, until [771](771-a-fast-subject-was-refused.md).
