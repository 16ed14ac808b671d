# Sessions took the last room

**How it showed.** In `sessions-take-the-last-room`, disks without headroom went to zero in a few minutes ([513](513-the-attack-on-full-disks.md)).

**Cause.** Sessions were stored, but neither bounded by the disk nor part of its debt. And the shares for deletes, sessions and reads kept their size however little was free.

| Option | What is wrong with it, or why it was chosen |
|---|---|
| A few sessions for each subject | Every browser tab may be a subject, and a cluster without tokens has only one. |
| Forget all absent sessions early | It ends holds that began while there was room, and does not bound connected clients. |
| **Keep 512 that began without headroom, and replace the old ones** | Nobody is shut out, and those sessions have no holds to lose. |

**Fix.** Besides that limit, the debt now includes sessions and their outcomes, and the headroom spares room for the list of sessions that every checkpoint writes. A call is
charged for its session's outcomes and its record too. Clients that may delete have their own share for sessions. All four shares fall with the last room, which
heartbeats now carry. The simulator showed that the limit alone is not enough: on its small disks, the flood's log used the room up before it was reclaimed.

**Tests.** `index_room::without_headroom_a_flood_of_sessions_stays_bounded_and_an_operator_still_deletes`, `floods_of_every_kind_leave_some_of_the_last_room_…` and `the_debt_covers_what_a_checkpoint_writes`.

**Cost.** Without headroom a new session can be replaced after ten seconds or more, and a delete that is then under way ends as unknown. Near the end of the room, a shard takes
about one call of each kind a second. Each session takes 72 bytes off the headroom. Heartbeats have one more field, which is safe to ignore.

**Not covered.** Each new leader may admit 512 more sessions. Changes of topics are counted since [672](672-changes-of-topics-took-the-last-room.md).
