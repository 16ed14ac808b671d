# A blocking client with a bad argument hung under gevent

**Found by** an independent test of the Python library: 7 of 8 processes hung within 1,500 tries.

**Cause.** The loop's thread told its maker of the failure through a future, whose lock gevent had replaced with one that real threads cannot share.

**Fix.** Under gevent the outcome goes through a queue of the interpreter's own. Elsewhere it must not, since under eventlet that would block the one real thread before the client could refuse to run there.

**Test.** `test_a_bad_argument_always_raises_under_gevent`.

**Open.** The same test saw `close()` raise `LoopExit` on another real thread than the one that made the client. Nothing was tried.
