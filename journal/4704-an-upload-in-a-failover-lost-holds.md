# An upload in a failover lost its client's holds

**Found by** an independent test. A server that uploaded 45 MB at 20 Mbit/s through a failover lost 11 of 11 holds to a pool.

**Cause and fix.** Its reattaches waited behind the sends, while its report of no deferred holds passed them, so the leader counted 3 s of absence. It now reports one hold until the last reattach behind a send has left.

**Cost and limit.** An invitation and a report go back and forth meanwhile. Each report must still arrive within 3 s, behind what the socket has taken. **Test.** `a_hold_whose_reattach_waits_behind_an_upload_is_reported_as_deferred`.
