# One subject could take all of a node's connections

**How it showed.** One token opened `--max-connections` connections, and every other user's new client was refused (`all-connections`).

**Cause.** That limit was still first come, first served, unlike those in [410](410-one-subject-took-all-places.md).

**Fix.** Its last eighth is kept for subjects that have at most 16 connections to the node. Relayed ones count too.

**Test.** `bounds::a_subject_that_opens_all_the_connections_that_it_can_leaves_room_for_another`.

**Cost.** One subject can have 43,750 connections instead of 50,000.
