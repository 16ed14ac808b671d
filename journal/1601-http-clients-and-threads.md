# HTTP's clients and threads

**The problem.** An append over HTTP cost over 100 µs, and all HTTP threads shared one client behind one lock. The goal is 500,000 appends a second on 22 cores, which is 44 µs each.
In a profile of `a771935f` at 50,000 a second on a busy machine, the HTTP threads had 66% of the nodes' CPU: 38% in our binary and 26% in the kernel. The first entries were task switches, the allocator and axum's layers.
Each of five layers cloned and boxed all that lay within it, for every request. The client's lock did not show.

Both options call the guards of streams as plain functions. That change was not timed by itself.

| Option | Commit | CPU for an append at 50,000 a second | Acknowledged of 200,000 | CPU then |
|---|---|---|---|---|
| A runtime and a client for each thread | `b7490052` | 218, 215, 223 µs | 170k, 166k, 157k | 106, 107, 113 µs |
| **One runtime, and a client for each range of hashes** | `f3c53c3a` | 203, 204, 215 µs | 172k, 157k, 154k | 108, 119, 120 µs |

These are three alternating runs of `STEP=3 compare/http/run 50000 200000`, with at most 0.17 cores stolen, and before the workers' path was shortened.

**The choice.** They are level, so the one with less mechanism stays. The first also gave each shard a session for every thread, and tied an HTTP/2 connection to one core.
A thread that had no session yet could not send while a shard lacked its majority, which a test noticed.

**What I got wrong.** I expected a request that never leaves its thread to cost about 30 µs. Eight clients that each talk to every node probably make up in packets what they save in wake-ups, but I did not show that: my profile on the quiet machine caught the final read-back.

**The goal is missed, and this load can't show it.** The load itself takes 42 µs for a request, so its 10 cores end near 240,000 a second.
Not tried: fewer HTTP threads, a short sleep before a thread parks so that requests gather, and a load that pipelines or uses HTTP/2.
The test of 150,000 readers needs HTTP/2 as well, since a process here may open only 20,000 files.
