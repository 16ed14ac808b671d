# Readers that cannot send see a skipped turn run for ever

**How it showed.** A turn's server was killed, and an operator skipped its message and its `start`. A reader whose token had only `read` was still shown `running` 5 s after another server had started.
The turn failed as soon as a reader that may send looked at it.

**Cause.** This is what [entry 843](843-a-skipped-start-stayed-running.md) left. Nothing is unread, so no worker comes, and this reader's `wake` is refused.

**Part of a fix.** A running turn has an unread output, so the servers' hourly sweep finds it once it has been silent for 20 minutes. The sweep now appends the `wake`, which costs an inspect for each such turn.
That is slow, and a postponed turn has no unread output. These two were worked out on paper, and not built:

| Option | Why not |
|---|---|
| Readers show the turn as `failed`, and every `end` and stop requires that its message is unread | Whoever stops a parked turn commits its message too, and that would pass for a skip. A stopper would have to close the output and record its text. An earlier release's worker could still complete the turn. |
| Each server sweeps as it starts | It passes the case, but hundreds of servers that start together would each list every output and inspect every running conversation. It misses postponed turns too. |

**Tests.** `readers-cannot-end-a-skipped-turn` allows 5 s, and is still expected to fail. "A sweep brings a worker to a running turn whose records were all skipped" is in both clients.
