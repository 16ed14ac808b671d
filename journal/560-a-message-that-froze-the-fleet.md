# A message that blocked its handler froze server after server

**How it showed.** In `turn-freezes-fleet` one message froze 13 servers in 50 s, and `turn.failures` stayed at 0. The docs promise at most four.

**Cause.** A frozen server closes no connection. Its loan overran, and an overrun is no attempt.

**Fix.** The turns layer extends its loans by itself, and now says so in `Join.keeps_alive`. When such a loan overruns and its connection has been silent for half of the
deadline, the leader logs `Abandon` in place of `Recall`. A leader that was paused, is overloaded or is behind with its sockets gives no such verdict.

A cut looks like a freeze, so the verdict is provisional. After a long cut the worker opens the shard again, which takes it back as in [433](433-a-slow-worker-s-attempts.md).
After a short one the connection survives, and the `extend` that was held up arrives and does the same. A server that wakes from a freeze sends no `extend`.

| Option | Why not |
|---|---|
| Count every silent overrun | An ordinary worker is silent for 5 s at a time while its handler is merely slow, and pools promise that an overrun is no attempt. |
| Count when the frozen server is killed | With a liveness probe of 10 s and a deadline of 4 s, two more servers have frozen by then. |
| Take the verdict back at any sign of life | A handler that blocks for 10 s and then wakes would never be parked. |
| Let an acquittal end a parking | Servers that wake after a minute reconnect, and would set the message loose again. |

**Tests.** In the simulator's `worker_deaths`: `a_message_that_freezes_workers_is_parked`, `a_worker_that_was_only_cut_off_has_its_overrun_taken_back` and two more for what must not count,
with the mutants `freeze-*`. The Python and TypeScript tests `attempts` block a real event loop.

**Cost.** One optional field. While a server is cut off, its turns show one failure too many, and a cut during a last attempt parks that turn. [640](640-a-cut-parked-a-turn.md) has since made that parking end with the cut.
