# A server that woke to a new leader took its freeze back

**How it showed.** A message froze its last server and was parked, and the shard changed leader before that server woke. The freeze was taken back, and with [640](640-a-cut-parked-a-turn.md) the message was loose again.

**Cause.** In [631](631-a-woken-server-took-its-freeze-back.md) a timer of the turn's worker notices the freeze. On waking, the client can read the new leader's route and send `Open` before any timer runs.
Python also missed a freeze that began while an `extend` was awaited, and Rust never set `frozen_up_to`.

**Fix.** The session knows when each such loan last had an `extend` or a `commit` made for it. It looks at that when the loan ends, and as it makes an `Open`, so the order of events does not matter.

**Tests.** "A server that wakes to a new leader ends no parking", in `test_attempts.py` and `attempts.test.ts`. Only Python's failed before, since in that test Node.js runs the timer first.
`worker_deaths::workers_that_wake_from_a_freeze_and_open_the_shard_again_end_no_parking` has freezes of over a minute,
and the mutant `acquittal-of-a-frozen-worker`.

**Cost.** One time for each loan of turns. An `extend` that was made just before a freeze, and is sent or repeated after it, still passes for one that was held up. The message then freezes one more server.
