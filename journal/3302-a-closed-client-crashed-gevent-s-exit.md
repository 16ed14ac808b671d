# A closed client crashed the exit of a process under gevent

**How it showed.** On busy cores, `test_greenlets_share_no_lock_with_the_client_s_thread_and_survive_timeouts` once ended
with SIGSEGV. The kernel's log had the fault in a destructor of greenlet's, on a thread other than the main one.

**Cause.** `close` joined the loop's thread with `ThreadPool.kill`, which returns before that thread has destroyed its
hub. An interpreter that exits ends such a thread with `pthread_exit`, which unwinds a greenlet's stack into frames that
are no longer there. With the hub's destruction slowed, 47 of 47 runs crashed. Without that, none of 123 did.

**Fix.** `close` waits until the thread has dropped its local values, as it does without gevent. Of 32 slowed runs, none crashed.

**Not changed.** A client that is left open crashed in none of 89 runs, 18 of them with a slowed exit. The threads for
lookups and tokens destroy their hubs too, and nobody joins them. No crash of theirs has been shown.

**Test.** `test_a_closed_client_leaves_no_thread_in_a_greenlet`.
