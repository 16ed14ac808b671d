# A handler that detached and then raised counted no attempt

**How it showed.** Such a handler got its message again without a pause, and `max_attempts` never parked it. So did a TypeScript handler that awaited I/O between its release and its throw.

**Cause.** The loan had ended, so `run` had nothing to fail.

**Fix.** `run` takes a lease and fails that. It does so only if the handler itself ended the loan, had neither failed nor suspended it, and had left a message undone which is still the group's next one.
Putting off every detach until the handler ends would be simpler, but `detach` would then answer while the channel was still held.

**Tests.** "A handler that raises after it has detached", in `test_attempts.py`, and "A handler that throws some time after its detach" and the next, in `attempts.test.ts`.

**Cost.** Four calls for such a failure. The lease displaces a worker that has been lent the same message meanwhile. Failures that overlap count as one, so the handler can run more often than `max_attempts` before the parking.
