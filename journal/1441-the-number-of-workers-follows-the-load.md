# The number of workers follows the load

## The problem

One engine thread carried about 150,000 small messages a second at a p99 of 20 ms, and left most cores idle. But waking a thread costs about 11 µs, and a send with its
commit would cross threads 13 times. A fixed thread for each core would thus have added about 140 µs to a message at light load, where it costs 90 to 290 µs.

## Sockets, mail and the pause

Only the chosen options were built. [The two schedulers](1440-free-running-workers-or-fork-join.md) were both built.

| Question | Option | Verdict |
|---|---|---|
| How are workers paused? | A barrier at which each reports | It wakes sleeping workers 60 times a second, and its count changes with theirs. |
| | **A read lock for a step, and the write lock for the control step** | It is 60 lines, and the compiler proves that the control step is alone. |
| How does a connection move? | Each worker has a table of its own | Sweeping, shedding and closing would each have had to search all tables. |
| | **One table, with a mutex and a worker's number for each** | A move changes that number and the socket's poll. The control step needs no lock, so the lobby and the relays hardly changed. |
| Who writes to a peer? | The worker that reads the link | That is one more hand-over for each entry and each confirmation. |
| | **Whoever has the frames** | A write costs less than a wake-up. |
| Who writes to a client? | **The worker that reads it, once in an interval** | Otherwise each worker would make a write of its own for a message or two. |
| How do clients stop waking a busy worker? | **They are in a second poll, which is taken out of the first** | A quiet node pays one more system call when a client wakes it. |

## The policy

[The threads' page](../docs/internals/threads.md#how-many-there-are) has its rules.

My wrong guess was that a worker's busy time measures its load. It does not, because a worker with time to spare makes smaller batches. With an interval
of 0.5 ms for each busy core and no spacing of steps, three nodes used **11 cores for 200,000 messages a second**, and 18 for 500,000. One engine had needed 5.6 for 200,000.
These are single runs of 3 s on a quiet machine, with 22 cores, six workers on each node, and a generator that checks only for gaps. The host took at most 0.4 cores.

| Change, each by itself | CPU for a message at 500,000 | p99 at 500,000 | p99 at 1M | Ceiling |
|---|---|---|---|---|
| An interval of 2 ms | 33.4 µs | 22 ms | 141 ms | 1.08M |
| An interval of 4 ms | 29.2 µs | 18 ms | 88 ms | 1.21M |
| Steps at least 0.5 ms apart | 31.6 µs | 18 ms | 118 ms | 1.14M |
| Five workers | 29.9 µs | 24 ms | 303 ms | 0.99M |
| Data in memory, as a bound | 33.4 µs | 14 ms | 112 ms | 1.17M |

Waiting longer made the tail shorter, so the interval now grows twice as fast, up to 4 ms.

Pauses took 7% of the time at 500,000 and about 20% at 1M, of which the control step itself was about 3%. The rest was the wait for the longest step. So a pause now cuts steps short.

## What it costs at ordinary loads

These are alternating runs of 3 to 5 s with at most 300,000 channels, against the commit "Let only one start of the chat example install its packages". The new builds have other changes too. The host took at most 0.6 cores.

| Scenario | | CPU for a message in µs | p50 in ms | p99 in ms |
|---|---|---|---|---|
| `tidewell` | Before | 291, 293, 292 | 5.7, 4.8, 4.6 | 13.6, 8.7, 8.5 |
| | One worker | 288, 287, 289 | 5.1, 4.7, 4.7 | 9.4, 8.6, 8.6 |
| `light` | Before | 1,748, 1,517, 1,477 | 1.3, 1.2, 1.1 | 4.0, 3.6, 3.4 |
| | One worker | 1,843, 1,709, 1,600 | 1.4, 1.2, 1.3 | 4.1, 3.6, 4.1 |
| `dense` | Before | 95, 94, 93 | 3.0, 3.1, 2.8 | 18.4, 8.6, 8.8 |
| | Steps a third of an interval apart, and a third worker from 80% | 107, 107, 109 | 5.7, 5.7, 6.1 | 11.4, 10.6, 12.7 |
| `dense`, later | Before | 95, 94, 93 | 5.9, 3.3, 2.6 | 25.6, 10.9, 8.4 |
| | **A whole interval apart, and from 90%** | 99, 96, 97 | 5.4, 4.7, 5.1 | 18.6, 11.1, 10.1 |

So `light` costs 5 to 13% more, for a reason that was not looked for. `dense` costs 3% more, and its median is about 2 ms longer. It needs just over one core of a worker, where the old threads that only wrote to sockets did well.
In single runs, one worker took only 58 to 60 µs there, but with a p99 of 22 to 26 ms. Two took 95 µs with the narrow spacing and 92 with the wide. Without any spacing the policy's choice took 108 µs, at a p99 of 17 ms.

## Testing with little load

A test's load never earns a second worker. `--shuffle-workers` draws their number, and every shard's and connection's worker, at each review. With it, 141 of 143 existing process tests passed
at once. The other two found real bugs: a worker dated a message 1 ms before its send, and a full connection remembered a worker that had been removed, which was a panic.
