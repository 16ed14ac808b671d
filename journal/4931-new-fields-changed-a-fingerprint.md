# 4931. New fields changed a call's fingerprint

**Found by** a review of what [4930](4930-a-woken-server-revived-a-deleted-conversation.md) touches in an upgrade.

**Cause.** A fingerprint hashes an append as the leader has decoded it, and `38686322` drops `removes` and `not_after`. After a failover between the builds, the retry of such an append had another fingerprint than the log. The leader takes that for a copy of the client, and dismisses it.
With `not_deleted_since` hashed, 29 of the case's 100 users ended with `CLIENT_COPIED`, and without it none did in 58,885 rounds.

**Fix.** Those fields, and `not_deleted_since`, are left out. Only a leader looks at them, before it logs the call. No released build has hashed them.

**Tests.** `the_fields_that_an_earlier_leader_drops_leave_the_fingerprint_as_it_is`, and the case `a-failover-to-an-earlier-leader-ends-a-client`.

`not_deleted_since` has since been [removed](5150-the-refusal-of-late-messages-is-undone.md). The case's sends no longer have a new field, so only the unit test shows this bug.
