# 793. Reclaiming hid a nearly full disk

**How it showed.** A tester of the core suspected it by reading. In `reclaiming-hides-a-full-disk`, a node reclaims a segment of 100,000 tiny messages with reads of 1 ms, while another file fills its disk.
The node still took sends 30 s later.

**Cause.** The room was reported only between steps of reclaiming, and a step reads each message of a segment that may still be held.

**Fix.** The reports have a thread and state of their own. Reclaiming hands over the sizes that it has measured. Only that thread reports, so the news of a nearly full disk keeps its order.

**Cost.** One more thread, which wakes once a second on an idle node. Room that reclaiming frees can be reported up to 100 ms later. Such a segment still takes as long, and other segments wait for it.

**Tests.** `a_nearly_full_disk_is_reported_during_a_step_of_reclaiming`, with the mutant `room-report-waits-for-reclaiming`.
`a_nearly_full_disk_says_so_and_recovers_by_itself` now asks for the room to get the same news.
