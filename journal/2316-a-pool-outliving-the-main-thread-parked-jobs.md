# A pool that outlived the main thread parked every job

**Found by** an independent test of the client libraries, as `a-pool-outliving-the-main-thread-parks-every-job`.

**How it showed.** Once a script's main thread had returned, its blocking pool failed every loan with "cannot schedule new futures after interpreter shutdown".

**Cause.** Python shuts every `ThreadPoolExecutor` when the main thread ends, and the pool took the executor's error for the handler's.

**Fix.** The pool has threads of its own, which end when nothing else keeps the process alive. If one cannot be started, the loan goes back at no attempt, the pool closes, and `run` raises.
A new thread for each loan would have been simpler, but handlers keep their connections in thread-local storage.

At first they were no daemons, which caused [2324](2324-a-handler-s-thread-kept-a-worker-alive.md).

**Tests.** `test_a_pool_outlives_the_main_thread_and_lets_the_process_end` and `test_a_thread_that_cannot_start_costs_a_job_no_attempt`.
