# 4900. A test's relay left a socket open

**Found by** CI, which failed at the teardown of `test_conversations_go_on_in_the_standby` with an unclosed `StreamWriter`. On two cores, one run in four did so.

**Cause.** The relay's tasks outlived its server, and were cancelled only as the event loop ended. Nothing then closed the far connection.

**Fix.** The Python tests had two such relays, and now have `proxy.py`. It ends its tasks and closes its sockets before its block ends. It uses bare sockets, since `asyncio.Server` can leak a connection that arrives as it closes. `child` does the same for subprocesses.

**The rest of the kind.** A trial run listed every task and transport that was left when a test's loop ended, in the Python and the adapter tests. No transport was left. One test had left a generator open, and now closes it. Two examples of the manual leave a task of `serve` that owns nothing.

**Test.** That test, whose warnings are errors.
