# Exceptions that escaped a pool

**How it showed.** In `handler-stop-iteration`, a blocking handler raised `StopIteration`, and its pool hung. In `handler-cancelled-error`, a handler let out
the `CancelledError` of a task of its own, and got the same message 5,780 times in 5 s with no attempt counted.

**Causes.** An asyncio future refuses to carry `StopIteration`, so the handler's never ended. And the pool caught only `Exception`.

**Fix.** A blocking handler's `StopIteration` or `SystemExit` is wrapped in a `RuntimeError`. A cancellation, or any other `BaseException` that does not
end the program, fails the loan unless `run` itself is ending. TypeScript catches whatever is thrown already, and Rust runs no handlers.

**Test.** `test_whatever_a_handler_raises_counts_as_an_attempt`. The fix costs nothing.
