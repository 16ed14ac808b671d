# A handler that let go of its loan counted no attempt

**How it showed.** A handler of `Pool.run` used `async with loan`, as the guide does for a loop over a pool, and raised. It got the same message 305 times in 2 s,
with no back-off, and `max_attempts` never parked it. Python's blocking client and TypeScript did the same, with `with`, `await using` or a `finally`.

**Cause.** The block detached the loan before the exception reached `run`, whose `fail` was then refused.

**Fix.** In Python, `release` leaves a handler's loan to `run` while an exception is under way. JavaScript cannot tell that, so there a handler's `release` waits for the
event loop's next turn. [Entry 651](651-a-handler-detached-and-then-raised.md) covers a handler that lets go sooner.

**Test.** "A handler that lets go of its loan while it raises has made an attempt", in `test_attempts.py` and `attempts.test.ts`.

**Cost.** A Python handler that caught the exception kept the loan until it returned, which [lost a message](650-a-released-loan-went-on-delivering.md).
