# 4511. An upload during a failover lost its client's holds

**Found by** an independent test. A server uploaded 45 MB over 20 Mbit/s while a node died. A pool took all 11 of its channels that had failed over, although the server was never away.

**Cause.** Reattaches go out behind the unanswered sends, but the report that ends a deferral overtook them. And the leader counted a holder's 3 s from its last invitation, whatever it heard meanwhile.

**Fix.** The report goes behind the reattaches. Until it has come, a client is absent only from 3 s after it was last heard.
Counting from the last call for as long as a session lives would have needed no change in the client. But a token that a living client had lost would then never be lent.

**Tests.** `a_holder_whose_reattach_is_queued_behind_its_sends_is_absent_only_once_it_falls_silent`, the order in two tests of the client's invitations, and the case `an-upload-in-a-failover-loses-its-client-s-holds`.
