# Shorter pauses

## The problem

At its ceiling the cluster used 18 of 22 cores, and [the pause was suspected](1440-free-running-workers-or-fork-join.md#what-limits-them). Timers in `a771935f` confirmed that.
These are steps of 7 s of `tokens` with all its channels, on a 32-core EPYC machine. The other steps of those runs lost more cores to the host.

| Delivered | Stolen cores | Workers | Pauses a second | Wait for the workers | Control step | Paused | p99 |
|---|---|---|---|---|---|---|---|
| 500k | 0.3 | 5.7 | 68 | 0.3 ms | 0.3 ms | 4% | 18 ms |
| 976k | 2.2 | 6.9 | 66 | 1.6 ms | 0.8 ms | 16% | 287 ms |
| 1.47M, data in memory | 0.7 | 8.2 | 37 | 5.0 ms | 2.1 ms | 26% | 274 ms |
| 1.83M, data in memory | 0.3 | 8.5 | 21 | 9.3 ms | 5.3 ms | 31% | 2,900 ms |

The control step's own work is 0.3 ms, so the least possible is 2%. The rest had four causes.

- Two steps in a row were never cut short. But a tick and two peers' heartbeats ask for three pauses in a row.
- Reading and writing clients could not be cut short.
- A worker that had lost its core in mid-step kept all others waiting.
- Shards could move ten times a second, and each move had the control step admit every worker's queued requests by itself.

## The options

The commit "Try ways to shorten the workers' waits, with switches and timings" has them all. Its `probe.py` changes the switches of running nodes every 4 s, since the host comes and goes within a run.
Each row is the last 3 s of one such period, at 1.2M a second with five workers. **One period cannot show a difference of under a fifth.**

| | Stolen cores | p50, ms | Each second's p99, ms | Paused |
|---|---|---|---|---|
| None of the switched changes | 0.8 | 22.3 | 48, 54, 52 | 9% |
| All | 3.3 | 30.4 | 100, 70, 55 | 8% |
| All, but a pause is never called off | 0.2 | 19.8 | 45, 66, 64 | 7% |
| All, but one worker reads each link | 1.6 | 21.3 | 35, 50, 88 | 6% |
| All, but followers do not come first in a step | 4.9 | 40.7 | 108, 107, 69 | 9% |
| All, and short scheduler slices for the log and the workers | 0.4 | 22.7 | 58, 59, 76 | 6% |

With all of them and 1.8M offered, five to seven workers were paused for 8 to 13% of the time, and eight for 16%. The best period there had followers not coming first, and nothing stolen.

## The choice

Eight steps in a row may be cut short, also between two clients. Workers are balanced twice a second, and a move concerns only two of them. A worker leaves its frames to another that is writing to the same link.

A pause is called off after 0.5 ms, and tried again when the straggler has stopped. Its own gain is not established. It stays because it lets a node [say that it lives](1641-the-storm-of-handshakes-was-a-flood-of-pings.md#a-worker-without-a-core).

**Two wrong guesses.** A message waits for about nine steps. I expected to save two by letting every worker read the links, and one more by advancing followers first. Neither showed, and both need more locking,
so the commit "Let one worker read each link again, and advance shards in one round" removes them.

A control step that needs no pause was not built. [Every rule of the node would become a protocol](1430-workers-that-pause-together.md), for at most a tenth of the capacity.

## What is left

Pauses were not what made the tail long below the ceiling. At 1.2M a mean step took 1.7 ms, but each node had one of 18 ms or more about once a second. [Too many workers](1642-fewer-workers.md) were one cause.

Workers also waited for the log's lock for 0.5 cores at 1.2M and 1.3 at 1.8M, once for 105 ms. The log's buffer still grew under that lock then. The lock is now the standard library's,
because `parking_lot` yields the core while it spins, and hands the lock to sleeping threads for fairness. That change has not been timed by itself.
