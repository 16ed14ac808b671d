# A shard's timers are rows of a table

## The problem

At each tick a leader polled about twenty things, and its replica seven more. An [idle node](145-waking-together.md) leaves out the
ticks between heartbeats, and four `is_quiet` predicates had to name by hand every one of those things that could not wait. A timer
that was missing from them still worked, up to 100 ms late, so no test was likely to notice.

## The options

| Option | Verdict |
|---|---|
| A stored queue, armed wherever work is made, as in quinn | Not built. Most of these timers are no deadlines, but say "at each tick while this list is not empty". Holds are due by the log's clock, whose relation to the monotonic one changes with heartbeats. Every place that empties a list would have to cancel too, or idle nodes would tick more, and the traces could no longer show that nothing else had changed. |
| **A table whose rows work out their `Due` from the state** | Nothing is armed, so nothing is stale. A row fires only if its `Due` says so, and the same value keeps the ticks coming, so there is no second list. |

So the deadlines are still computed and not stored. The worker has one real queue, for the four things that are due at an exact moment:
a batch, a fence, a hedge and a campaign. Three of the four predicates are gone. The node's own remains as `needs_every_tick`, and no
longer says anything about a shard's timers.

999 of 1,000 traces stayed the same. In seed 8,000,006 only the counters differ, and every byte is sent at the same moment. A follower's silence there
ends exactly at a heartbeat, and the node no longer wakes early for it. Moving that deadline by a nanosecond gave the old trace.

## What it costs

The table took 0.6% more instructions in 21 seeds (96.86 and 97.40 billion under `cachegrind`, with the worker's taking of calls).

The first version, in "Put a shard's timers in tables that also decide whether an idle node ticks", also had a row for a leader's look at
its followers and a follower's at its leader. That row fires at every tick, but each tick first worked out its deadline. Twelve
idle nodes (`idle --scale 0.001`, development builds, a busy machine) used these cores:

| | Before the restructuring | After |
|---|---|---|
| With that row, in alternating runs | 0.102, 0.101, 0.121 | 0.124, 0.116, 0.122 |
| With that row, both clusters at once | 0.115, 0.119, 0.132 | 0.113, 0.116, 0.138 |
| Without it, both clusters at once, under `perf` | 0.143, 0.135, 0.167, 0.153 | 0.148, 0.113, 0.165, 0.150 |

I took the first line for a loss of 12%, but it was the neighbours' load. A profile did show the row among the core's five largest
costs, at 0.6% of all samples, so it is now called directly. The core's share of all samples is then 23.4 to 24.6%, against 23.6 to 24.0% before.
