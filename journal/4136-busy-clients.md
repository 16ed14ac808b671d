# A busy client takes more than 128 events in a round

## The problem

Threads of the Rust library that were 80 to 95% busy saw deliveries up to 9 s late, most of all where nodes answered in small batches. The benchmark did not show it: at 90% its p99 was 24 ms.
That is because its generator switches tokio's budget off. I changed it for a trial to do what a user's program does, which is to make all sends that are due, and then take events until the inbox is pending.

Each event cost one of the 128 units that a task has in a poll. In the same round of the scheduler, every connection reads all that has come. So the application got 128 events for each round, and
a round with many sockets is long. The thread looked busy with small reads, and the backlog in the inbox grew without ever making those larger. It is receive livelock.

## The choice

Events that are taken within 50 µs cost one unit together. A task whose events never end yields after about 6 ms, and one that works for longer on each event yields after 128, as before.
A larger fixed count would let a slow application keep its sockets waiting for seconds.

The second cause was the inbox's equal turns. After a pause, a fast channel got one message in each round of all backlogs, so it caught up last. The longest backlog now gets every other of those turns.
To serve by arrival would bound every wait by the pause, but would put a replay's whole window ahead of live messages.

## What it gains

The load was `tokens` with the library on one thread, which was stopped once for 0.5 s. The machine's load was 150 to 240, so the thread got 0.5 to 0.8 of a core. The build had no LTO, and each figure is one run.

| p99 | Before | After |
|---|---|---|
| The trial's generator, 30 agents, six nodes, 40,000 a second | 7.1 s | 0.70 s |
| The same at 60,000, which is about all that the thread could do | A sixth was delivered, and 53,308 sends failed | 5.3 s, and 4.5 s with the first change alone. None failed. |
| The usual generator, two agents, 70,000 a second, the second change alone: ordinary; fast channels | 1.2; 2.3 s, and 2.3; 3.5 s | 0.53; 0.50 s. In a second run the pause missed the measured time. |

Most of the last row's difference is the machine's. What counts there is that the fast channels no longer wait longer than the others. A task that polls several inboxes in a fixed order still starves the last while it is behind.
