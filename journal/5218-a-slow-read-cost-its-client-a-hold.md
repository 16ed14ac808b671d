# A slow read cost its own client a hold, a loan or a lease

**Found by** an independent test, as `a-suspension-behind-a-slow-read-loses-its-hold` and `a-slow-read-ends-its-client-s-loan-or-lease`.

**Cause.** A call that changes a channel waits in the client for its earlier reads. Only a loan's commit had a stand-in that kept the hold meanwhile. And a hold whose restart waited was not brought back after a failover.

**Fix.** A loan is extended while its suspension or failure waits, and a lease is renewed by a follow of one byte at each sweep. After a failover such a hold is reattached at once, and its deliveries are dropped until its turn.

**Tests.** `a_loan_is_extended_while_its_failure_waits_for_a_read`, `a_lease_is_renewed_for_as_long_as_its_commit_waits_for_a_read` and `after_a_failover_a_hold_comes_back_at_once_and_delivers_unless_its_own_failure_waits`.
The last replaces a test that required that no reattach be made. It now requires what that was for: that nothing is delivered.
