# A released loan went on delivering, and a message was lost

**How it showed.** A Python handler of `Pool.run` caught an error inside its loop over messages, and called `loan.release()` to give the message back. The loop went on to the next
message, whose commit covered the failed one. A handler that did not return kept the channel until the deadline.

**Cause.** [The fix in 621](621-a-handler-let-go-of-its-loan.md) made `release` do nothing while an exception is under way, and that includes one which has been caught.

**Fix.** Such a release takes effect when the handler next asks for a message, when it ends, or after 0.5 s. TypeScript's release was already bounded by one turn of the event loop.

**Tests.** The two `test_a_handler_that_releases_its_loan_in_an_except_block_*`, in `test_attempts.py`.

**Cost.** One timer for each such release.
