# An outage counted as a handler's attempt

**Found by** an independent test. An outage of 15 s parked the jobs of Go handlers that used a writer or a replay, and of Python handlers that used a task group or awaited their last send.

**Causes and fix.** Go marked only plain calls' errors as its client's, and now marks them where they are made. No language looked into groups of errors, or past the first cause, and all now do.
`EARLIER_SEND_REFUSED` had its cause only as text, and now has its code in `Error.caused_by`, which only libraries set.

**Cost.** A group that has an outage and a handler's own fault counts as an outage. **Tests.** `test_attempts.py`, `attempts.test.ts` and `pool_test.go`.
