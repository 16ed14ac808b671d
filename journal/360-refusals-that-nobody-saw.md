# Refusals that nobody saw

**How it showed.** After one refusal, a sender that never looked at its results lost every later send, with no error or log line: for 78 s in
TypeScript (`unwatched-sends`), and 480 of 500 from a Python thread (`unwatched-thread-sends`) or in Rust when the last future was kept.
In `aborted-sends`, 17 more sends were refused after the application had seen the refusal.

**Causes.** A refusal blocks its channel until it is seen or nobody can see it, and only asyncio logged a failure that nobody saw. Node.js may not
run a full collection for minutes, so it never learned that the promises had been dropped. And each send with an error of its own,
such as an aborted signal or a body that is too large, blocked the channel separately, in all three clients.

**Fix.** Each client logs a refusal that has gone unseen for a second or until it closes, in one line for each sweep. An unknown ending is logged too.
TypeScript runs the collector itself when such a block goes on refusing sends. Seeing a refusal ends the blocks of the channel's later sends.

| Option for ending a block | Result |
|---|---|
| After a time, or once it is logged | An application that streams first and awaits afterwards finds a send stored behind a refused one, against promise 2. |
| When only the newest future is left | An application that awaits only its last send is told ok, with a hole before it. |
| **When no future is left** | No result that the application can see is misleading. A sender that keeps its last future and never awaits it stays refused, and the log says so. |

No rule can free that last sender. Take two programs that both run `last = send(...)` in a loop. One then ends, and the other awaits `last`. Until the loop is over,
the library sees the same calls and the same live futures from both. The second is never told of the refusal before its last send, so promise 2 requires every send after
the refused one to be refused. Hence so are the first's. Counting a log line as the report would tell the second "ok" behind a hole. Holding the refused send
back and retrying it would keep the order, but a limit or a bad body must refuse. A thread that drops each future does recover: the same case then stored 478 of 500.

**Tests.** In each client's tests of pipelines: `seeing_a_refusal_frees_the_channel…`, and the test of a failure that nobody looks at.

**Cost.** While a TypeScript sender ignores a refusal and goes on sending, its process pauses for full collections, for at most 1% of its time.
