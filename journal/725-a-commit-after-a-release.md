# A commit after a release passed over a message

**How it showed.** A handler of `Pool.run` took two messages, released its loan to give the first back, and then committed the second. The commit was accepted, so the first never came again.
In Python that needed the release to be in an `except` block. In TypeScript any release would do, if the commit came in the same turn of the event loop. A `suspend` with a commit did the same.

**Cause.** [Such a release is put off](621-a-handler-let-go-of-its-loan.md). [The fix in 650](650-a-released-loan-went-on-delivering.md) stopped later deliveries, but not commits of what had been taken before.

**Fix.** A call that commits makes the release take effect first, and so is refused with `HOLD_LOST`, as after any other release.

**Tests.** `test_a_handler_that_releases_its_loan_in_an_except_block_commits_nothing_afterwards` in `test_attempts.py`, and "passes over nothing" in `attempts.test.ts`. All four forms failed without the fix.

**Cost.** None.

**What else was tried.** An attempt that is [counted through a lease](651-a-handler-detached-and-then-raised.md) spares the message of a channel's next life, and that now has a test.
[A stopper's lease](652-a-stop-relied-on-a-living-worker.md) was only read. If it comes late, it can end the next turn's suspension, which a worker then renews, or clear the attempts that this turn has just made. It commits nothing. [Entry 761](761-a-late-stop-resumed-the-next-turn.md) fixes that.
