# No thread is in a greenlet when the interpreter exits

**Problem.** Under gevent, a thread that destroyed its hub while the interpreter exited crashed the process ([3008](3008-four-bugs-that-the-last-tests-left-open.md)). Closing a client on another real thread raised `LoopExit`.

**Options.** Joining each thread in `close` leaves out a client that is never closed, and would wait for a token's function that hangs. So the exit itself waits for every thread that has begun to destroy its hub, and later ones never begin.
Lookups use the standard library's function, so their threads have no hub at all. The loop's thread was in a gevent `ThreadPool`, which only its maker's hub can join. It is now a plain thread, and any greenlet can wait for its end.

**Tests.** `test_an_exit_under_gevent_waits_for_the_hubs_of_tokens_and_makes_none_for_lookups` and `test_another_real_thread_can_close_a_client_under_gevent`.
