# A silent close at SIGTERM

**Found by** an independent test of pools: `a-rolling-restart-parks-jobs-of-a-quiet-pool`. [2751](2751-sigterm-counted-against-jobs.md) has the cause, and a fix that was undone because the application saw its pool end.

**Fix.** That fix is back, with one more rule: from the signal on, nothing that the core says reaches the application. The driver handles only what keeps the sockets going, so no `run` returns, no call fails and no handler is cancelled.
The events that pass are listed, and not those that are dropped, so a new kind of event is silent too.

**Cost.** That of 2751. A message that makes something send its worker a SIGTERM, as a watchdog of memory may, now counts no attempt, as in any worker that closes its client then.

**Still open** in Go and Rust, for the reasons in 2751. In Rust, a handler that the library installed would also have to be safe inside a signal, and tokio's would call it too.

**Tests.** The case, `test_sigterm_ends_a_worker_and_costs_no_attempt`, "SIGTERM costs no attempt" in TypeScript, and `sigterm-passes-for-a-batch-s-end`, which the first version failed.
