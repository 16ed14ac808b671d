# A slow read cost a holder its hold

**Found by** an independent test. A holder had a read at a hung bucket and a send behind it. After a failover, a pool took its channel.

**Cause and fix.** The reattach waited in the line of [4690](4690-a-query-saw-its-client-s-later-calls.md), so the leader took the holder for gone. One that only brings a hold back now passes the line. The first guess was a deadlock with an `inspect` that awaits the holder, but that waits only for the `Open`.

**Cost.** None. A hold whose own suspension or failure is in line still waits, since it must get no message meanwhile.

**Tests.** `after_a_failover_a_hold_waits_for_a_read_only_behind_its_own_failure`, and the case `a-slow-read-costs-a-holder-its-hold`.
