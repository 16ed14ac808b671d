# An outage was charged to a job

**Found by** an independent test of the libraries: `an-outage-parks-a-message-that-no-handler-got`.

**Cause.** A commit was stored, but its answer was cut off, so it raised `Unknown`. `pool.run` took that for the handler's failure, and its `fail` hit the next message.

**Fix.** In Python, TypeScript and Go, a transient error of the library counts as no attempt, also as the cause of another. The channel is suspended for 1 s, as a turn's is.
A quota or a pace still counts, or a job that always exceeds one would run for ever.

**Tests.** `test_an_outage_that_a_handler_passes_on_is_no_attempt`, its twin in TypeScript, and `TestOnlyTheClustersFailuresAreOutages`.

**Cost.** While disks are full, a handler that sends is run every second, with no growing back-off.

**A bug that this caused.** An independent test found that another client's error, or a call that the job's own signal had ended, passed for an outage, so that job was never parked (`a-job-s-own-timeout-is-never-parked`).
Only errors of the pool's own client are excused now, and none that a signal or a context has caused.
