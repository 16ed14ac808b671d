# The election in a storm of handshakes came from pings

## The problem

[A test](1403-an-election-in-a-storm-of-handshakes.md) failed rarely, because a flooded node fell silent for 920 ms. The suspect was a worker without a core, for which the control step waits.

**That guess was wrong.** Twelve copies of the test on five crowded cores failed in a third of their runs. Timers around each part of a step showed that the node nearly always had one worker,
and that its input took up to 950 ms.

The second guess was wrong too. A step may read 512 KiB from clients, which is 130,000 pings, so each kind of input was given 10 ms. The failures stayed, and one step took 6.6 s.

A profile showed where. The test's flood has a node's certificate and sends no `Hello`. Such a connection was read like a link between nodes, 4 MiB at a time. That is a million pings, for a thread
that had a fifth of a core.

## The options

| | Runs that failed | Longest step |
|---|---|---|
| As it was | 4 of 12 | 954 ms |
| 10 ms for each kind of input from callers, except that one | 12 of 36 | 6,641 ms |
| **That, and every caller is read 2 KiB at a time until it is welcomed** | 0 of 24 | 221 ms |

The machine's load average rose from 140 to 215 over these runs. The last change was not tried without the limits on time. Those stay, since a welcomed client can send as many pings.

## A worker without a core

The first guess can still happen, so a node now tells its peers that it lives while its control step is late. They treat that as they do any Raft message, and so wait 800 ms instead of 280.
Real heartbeats without the missing worker were not built. They would have to leave out its shards, and every rule that reads a heartbeat takes a missing shard for a lost one.

A debugger stopped one worker in mid-step for 550 ms, three times with each build. `a771935f` had 23, 23 and 27 elections, and the new build none.
**That has a price.** The longest wait for a message rose from 328, 317 and 383 ms to 594, 655 and 598, since messages now wait for the worker instead of for new leaders.
