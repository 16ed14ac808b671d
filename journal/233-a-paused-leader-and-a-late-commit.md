# A paused leader accepted a commit made long after its loan's deadline

## The problem

The short audit failed once, with seed 1, on the rule "a loan does not outlast its deadline". Its records give these times, in seconds:

| Time | Event |
|---|---|
| 0.00 | Node 1 lends a channel of shard 47, with a deadline of 1 s. |
| 0.93 | The fault `ambush_old` pauses node 1. One other node is behind and the third has an old disk, so nobody can take over. |
| 3.50 | The member commits. The call waits in node 1's socket. |
| 5.04 | Node 1 wakes, and still leads. |
| 5.30 | The commit is answered as ok. |

A node that wakes from a pause recalled no loan for 300 ms, so that it could first read the commits that were made in time. It had no bound
on how late those were. A second path had the same effect: no loan was recalled while an entry was in flight that had been proposed up to
100 ms after the first overdue loan's last renewal, whether or not that entry held a commit of the loan.

## Options

The leader cannot tell when a call in its socket was made.

| Option | Consequence |
|---|---|
| Recall at the deadline, whatever waits | A pause of half a second takes loans from members that committed in time. |
| Every commit and `extend` says how much of the deadline had passed | It is exact for a pause, but every client must implement it, and one that does not is still accepted at any time. |
| Accept what waits, up to 1 s after the deadline | A call made in time is refused if the leader sleeps for more than 1 s beyond the deadline and nobody replaces it. Its messages are lent again, as when the network delays a call. |

We chose the last, and built neither of the others. A shard with a healthy majority replaces a paused leader in less than that time.
The leader also checks for such loans before it admits a holder's call, because it can read its sockets before its first tick.

A loan now remembers the number of its latest commit, and is spared exactly while that call has not been applied. This replaces the guess from
the time of the oldest proposal, which `e01659d` had repaired without a test. Three scripts in the simulator's `pools.rs` and four mutants cover both parts.
The audit is unchanged.

[Journal 571](571-a-timely-commit-and-a-paused-leader.md) later added the second option, and kept the third for clients that do not implement it.
