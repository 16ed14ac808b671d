# On full disks, an operator's session waited behind a whole fleet

**How it showed.** In a script without headroom, 1,200 clients without tokens kept asking for sessions. A new client's delete ended as `UNAVAILABLE` after 30 s.

**Cause.** Since [582](582-sessions-took-the-last-room.md), a shard near the end of its room admits only a few sessions a second, and since [584](584-the-ration-had-no-queue.md) in strict order.
Subjects take turns, but an operator who has no token, or the fleet's token, came last. The command then gave up, and lost its place.

**Fix.** `Open.makes_room` says that a delete or an operator's change waits for the session. Such sessions have a line of their own, which takes turns with the rest of their subject.
A client that lies gains one more line for its subject, and no more room. All three clients set the field.

**Test.** `index_room::without_headroom_a_fleet_that_waits_for_sessions_does_not_keep_an_operator_out`. In the first script the delete now takes 2 s.

**Cost.** `Open` has one more field, which is safe to ignore.
