# A slow read cost a worker its loan

**Found by** an independent test. A worker committed at once, behind a read at a hung bucket. The loan overran, and the commit got `DISPLACED`.

**Cause and fix.** A commit renews a loan, and it waited in the line of [4690](4690-a-query-saw-its-client-s-later-calls.md). It cannot pass the read, whose messages it may release. So once half of the deadline has passed, the client extends a loan whose commit waits.

**Cost.** A sweep looks through the waiting calls while the client has loans.

**Tests.** `a_loan_is_extended_for_as_long_as_its_commit_waits_for_a_read`, and the case `a-slow-read-costs-a-worker-its-loan`.
