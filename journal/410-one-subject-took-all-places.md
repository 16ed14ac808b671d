# One subject could take all room for bodies, live reads, pools or waiting follows

**How it showed.** One token made every other user's POST fail (`unfinished-posts`), took all live reads (`all-live-reads`), began all pools of every shard
(`all-pools`), or kept another group's holder from waiting (`other-groups-follows`).

**Cause.** Each of these limits was first come, first served.

**Fix.** The last eighth of the room for bodies, of the live reads and of their connections is kept for subjects that use little. A shard has 64 more pools for
subjects that have begun fewer than four. The 256 follows that may wait for a channel's leases are counted for each group.

**Test.** `one_subjects_stalled_bodies_leave_room_for_anothers` and `one_subject_leaves_live_reads_and_their_places_for_another` in the HTTP crate,
`bounds::a_subject_that_has_begun_all_pools_leaves_another_its_own` and `bounds::the_follows_of_one_groups_lease_leave_room_for_anothers`.

**Cost.** One subject can have an eighth fewer live readers on a node. Each request with a body, and each live read, hashes its subject.
