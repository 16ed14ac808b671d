# A handler's thread kept a worker alive

**Found by** an independent test of the fix in [2316](2316-a-pool-outliving-the-main-thread-parked-jobs.md), as `a-handler-s-thread-keeps-a-worker-alive`. That fix caused it.

**How it showed.** A worker whose handler had started a `threading.Timer` no longer ended on Ctrl-C.

**Cause.** A thread inherits `daemon`, and handlers' threads had ceased to be daemons.

**Fix.** They are daemons again. An `atexit` function joins them, which Python calls once all other threads have ended.

**Test.** `test_a_pool_outlives_the_main_thread_and_lets_the_process_end`.
