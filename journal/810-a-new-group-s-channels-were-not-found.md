# 810. A new group's unread channels were not found

**How it showed.** Testers of the broker's calls and of the operator's tools both found it. Just after a group had been added, a listing of its unread channels succeeded with 0 of 100
(`new-group-lists-no-unread`, `list-misses-new-group`). If the disks then became nearly full, the group's pool was never lent its backlog, so nobody could make room by consuming (`new-group-starves-on-full-disks`).

**Cause.** Listings and pools find unread channels by the index's keys for each group. A new group gets those only as the leader's recount writes each record again, and the recount waits while the disks are nearly full.

**Fix.** The census remembers which groups have been added since the last recount ended. For those, listings and pools go through all of the topic's records, which writes nothing.
The entry that ends a recount follows all its writes in the log, so the keys are complete from then on. Each page of a listing decides for itself, and a pool's sweep goes on as it began.

| Option | Why not |
|---|---|
| Go through all records during any recount | A change of `idle` would slow down the pools of the groups that are serving users. |
| Let the recount go on when the disks are full | It can make the index many times larger. |

**Tests.** `a_new_group_s_unread_channels_are_listed_before_the_recount_reaches_them` and `a_new_group_s_pool_is_lent_a_channel_that_the_recount_has_no_room_for`, in `index_room`.
The mutants are `channel-listing-misses-a-new-group` and `pool-new-group-awaits-the-recount`.

**Cost.** The summary has a new field. Until the recount ends, a new group's listing or sweep reads every record under its prefix, and a listing can have many empty pages.
