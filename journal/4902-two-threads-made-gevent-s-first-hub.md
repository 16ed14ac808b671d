# 4902. Two threads made gevent's first hub

**Found by** the nightly case `a-token-function-under-gevent-gets-no-thread`, which hung once and crashed twice in five runs. `38686322` has the same code.

**Cause.** A process's first hub imports modules, and under gevent a thread that waits for an import needs a hub. The application's first call and the thread of its token function each made one at the same moment. They then recursed until `RecursionError`, or waited for each other for ever. It showed with uvloop, where nothing earlier makes a hub.

**Fix.** The client makes the calling thread's hub before it starts a real thread. Of 40 starts with uvloop, 16 had crashed and 7 hung. None does now.

**Test.** `test_gevent_has_its_first_hub_before_the_client_has_a_thread`.
