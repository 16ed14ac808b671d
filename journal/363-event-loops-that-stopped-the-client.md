# Event loops that stopped the client

**How it showed.** In `busy-executor`, with host names and every thread of asyncio's default executor waiting for a message, the Python client never reconnected.
In `eager-tasks`, with `asyncio.eager_task_factory`, it stopped when its first token expired.

**Causes.** asyncio looks names up on the default executor, whose threads were waiting for the client. And an eager task that asked a plain
provider ended before it was recorded as running, so it seemed to run for ever. A dial that failed at once had the same flaw.

**Fix.** The client looks each name up on a thread of its own, which attempts share. Its two kinds of task yield once before they do anything.
The Rust client depended on Tokio's blocking threads in the same way, and now uses a thread of its own too. In Node.js no thread of the pool can wait for the client.

**Tests.** `clients/python/tests/test_loops.py`, and `names_are_looked_up_while_every_blocking_thread_is_busy` in Rust.

**Cost.** One short-lived thread for each lookup, and one turn of the loop for each connection.
