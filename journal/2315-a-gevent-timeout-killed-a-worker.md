# A gevent timeout killed a blocking worker

**Found by** an independent test of the client libraries, as `a-gevent-timeout-kills-a-blocking-worker`.

**How it showed.** With handlers that bound their waits by `gevent.Timeout`, `pool.run` raised `LoopExit` within seconds.

**Cause.** The client's real thread woke greenlets through gevent's patched locks, which use `run_callback_threadsafe`. That adds to the loop's count of watchers from the calling thread.
A timer that expires takes from the same count without Python's lock, so an update can be lost. This is inferred from the runs below, and was not traced inside libev.

**What failed.** Calling `run_callback_threadsafe` directly, with no shared lock: a worker still died after 22 s.

**Fix.** Each hub has one async watcher and a queue, and sending to it changes no count. A handler reports back through the asyncio loop's own queue.

**Test.** `test_greenlets_share_no_lock_with_the_client_s_thread_and_survive_timeouts`.
