# A split in an overload stopped a client's sends

**Found by** an independent test of the client libraries, as `a-split-in-an-overload-stops-a-client-s-sends`.

**How it showed.** A shard split while a client's sends waited out an overload. From then on every send of that client to the new shard waited 10 s and got `OVERLOADED`, on an idle cluster.

**Cause.** The upper half's session got the waiting sends, but a new throttle with a window of 0. Only an answer widens a window, and none could come. Each new send queued behind the others.

**Fix.** `Session::fork` copies the throttle's window, pause and cause, and the machine sets the pause's timer for the upper half too. Both forks name every field, so a new one has to be decided on.
No window is ever 0. The fix is in the core that all libraries share, and costs nothing.

**Tests.** `splits::` in `crates/client-core/tests/machine`, and the mutant `client-split-forgets-the-throttle`.
