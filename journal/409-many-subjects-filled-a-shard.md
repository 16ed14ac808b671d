# A few dozen subjects locked new clients out of a shard

**How it showed.** 64 browser tokens filled one shard's and the control group's memory for sessions with outcomes, and hung up. No new client got in, not even
an admin, and a restart did not help (`many-subjects`).

**Cause.** Each subject may take a quarter of what is left, so what is left shrinks geometrically and is soon less than one session.

**Fix.** All outcomes together may take only half of the budget. The last eighth of that half, and of the whole budget, is only for subjects with at most 64
outcomes or 4 sessions, and for the nodes' own clients.

**Test.** `leader::budget::tests::hundreds_of_greedy_subjects_leave_room_for_a_newcomer_and_for_the_nodes_own_clients`, and the test after it.

**Cost.** Many subjects together have less room for deep pipelines. One subject alone has as much as before. A thousand subjects with four sessions each can
still use up the last eighth.
