# A move from a full disk copied its shard again and again

**Found by** a script of the simulator, which was an expected failure.

**Cause.** The sender had no room to keep the entries that came during one copy. The receiver then needed another, which was paced just as slowly.

**Fix.** Each copy that a replica has received doubles the pace of its next.

**Test.** `a_slow_move_ends_although_its_sender_has_no_room_to_keep_the_log`.

**Cost.** Such a move passes `--move-rate`. If the link itself is too slow, only less load or more room can end it.
