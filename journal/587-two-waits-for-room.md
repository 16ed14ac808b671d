# Open: two waits for room

Neither loses data or gives a wrong answer.

**`log-only-limit`.** One node is down, and every commit must be synced on the full one. Commits of different channels are different facts, so no form of log holds
any number of them in bounded room. These ways around the limit were considered, and none was built. [691](691-the-limit-of-log-only-replicas.md) tried the third.

| Option | What is wrong with it |
|---|---|
| Drop commits that later ones supersede | The replica could no longer offer its entries to a candidate as the leader wrote them, which is what makes it safe. |
| Do not log a commit that changes nothing | It would pass the case, whose commits repeat, and help no real consumer. |
| Keep the entries on disk only | It moves the limit from 64 MiB to the free room, which in the case is about the same. |
| Acknowledge on the leader's disk alone | It breaks promise 1. |

**A move that repeats.** A sender keeps the log during a copy only while it has twice its threshold free ([347](347-a-move-that-never-ended.md)). Keeping it longer would stop sends for a
move, and a faster second copy would ignore `--move-rate`. `a_slow_move_ends_although_its_sender_has_no_room_to_keep_the_log` shows seven copies in 200 s, and is expected to fail.
