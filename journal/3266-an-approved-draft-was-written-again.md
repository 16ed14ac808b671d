# An approved draft was written again

**Found by** an independent test of the libraries and adapters.

**How it showed.** A handler ran two AG-UI agents with a step between them, and waited for an approval. Both ran again after it, and a draft that nobody had seen was published.

**Cause.** [2809](2809-a-later-wait-repeated-an-approved-tool.md) stores runs without names at the next wait. If one of them needed a name, it stored none, and said nothing.

**Fix.** That wait raises the error that asks for names. Storing the runs would only have put the error off until after the reply.

**Test.** `test_a_wait_repeats_no_run_that_needs_a_name`.

**Two older cases could no longer be set up.** `a-retried-run-repeats-its-tools` now names its run, as [2801](2801-runs-that-failed-or-were-left.md) requires of a retry.
In `a-late-batch-hides-a-subagent-s-later-messages`, the store's own retry wrote the batch before the second server came, so the case puts that retry off.
