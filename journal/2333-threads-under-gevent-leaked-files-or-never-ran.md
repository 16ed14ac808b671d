# Threads under gevent leaked files or never ran

**Found by** an independent test of the libraries' fixes: `a-lookup-under-gevent-gets-no-thread`, and `a-token-function-under-gevent-leaks-files`, which an earlier fix caused.

**Causes.** A lookup ran in a greenlet that nothing switched to. Each call of a token function had a new real thread, whose hub nobody closed, and to which a kept socket did not belong.

**Fix.** Both use one kind of real thread, which closes its hub when it ends. Under gevent, a client keeps that thread for all calls of its token function.

**Test.** `test_blocking_work_has_one_real_thread_under_gevent`.

**Cost.** One idle thread for each such client.
