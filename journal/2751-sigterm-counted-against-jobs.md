# Open: SIGTERM counts against a worker's jobs

**Found by** an independent test of [2327](2327-a-death-parked-a-job-that-had-not-caused-it.md): `a-rolling-restart-parks-jobs-of-a-quiet-pool`.

**Cause.** The signal's default action ends a process without closing its client. A job that is alone in its third such worker shows the broker just what a poison message does, so only the process can tell them apart.

**A fix that was undone** (0d247599). Once a client joins a pool or serves turns, the Python and TypeScript libraries catch SIGTERM unless the application does. They close those clients, for up to 2 s, and raise the signal again.

**What is left.** Go cannot ask whether the application has called `signal.Notify`. A library that raised the signal again would give such an application a second one, which commonly means "quit now", and one that did not would keep all others alive.
In Rust a handler could check with `sigaction` that nobody has replaced it. That needs unsafe code in the library, and was not tried. `sigterm_costs_a_rust_worker_s_job_no_attempt` is expected to fail.
Python lets only the main thread set a handler. Nothing can announce SIGKILL.

**Tests.** `test_sigterm_ends_a_worker_and_costs_no_attempt`, and "SIGTERM costs no attempt" in TypeScript.

**Cost.** Both languages run handlers between other work. So SIGTERM no longer ends a Node.js worker whose event loop is blocked for good, or a Python one whose main thread never returns from C.

**A bug that this caused.** An independent test found that an application's handler which called the one that it had replaced was cut short (`a-chained-sigterm-handler-is-cut-short`).
Python's handler now acts only while it is the installed one. A handler that counts on that call to end the process must end it itself.

**Why it was undone, with its tests.** The same test found that closing the client wakes the application: `run` and `serve` return normally, and a batch's success path runs before the process dies (`sigterm-passes-for-a-batch-s-end`).
That is worse than a parking, which loses nothing. [3250](3250-a-silent-close-at-sigterm.md) tried it without that, and was undone too.
