# `work` printed one job for ever

**Found by** an independent test. In `runnel work | while read job` with jobs of 35 s, the second job came again and again, and the third never.

**Cause and fix.** Since [4692](4692-commands-committed-a-pipe-s-buffer.md) a message is committed when the reader takes it, and by then its loan had overrun. The command now extends the loan whose message waits. Its other loans still overrun, and go to other workers.

**Cost.** A reader that hangs keeps one channel until it ends.

**Tests.** `work_keeps_a_loan_for_a_reader_that_is_busy_beyond_its_deadline`, and the case `work-prints-one-job-for-ever-to-a-slow-reader`.
