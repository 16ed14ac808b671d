# Limits count only what is there

**The problem.** Every node counted each limited topic in each replica ten times a second, up to 32,768 pairs. With 500 limited topics and no channels, an idle node used 0.4 cores, and `perf` put over half of that in the counts. Beyond that many pairs the topics took turns, and limits came [3.6 s late](862-limits-take-turns-too-slowly.md).

| Step | Gain |
|---|---|
| A replica reports one list, without the topics of which it holds nothing. Seats keep running sums, and tell only the full topics. | Heartbeats no longer grow with empty topics. But finding them empty was still 42% of a busy node's CPU at 2,700 topics. The guess that a pass costs nothing was wrong: each topic's stats are cold cache lines. |
| A count looks only at the topics that had channels, or have been written since. The checkpoint keeps that set anyway. | With both, `many-shards-and-limited-topics` passes its limits by at most 0.1 s. |

Not built: sending only the counts that have changed. Three replicas report each shard at different entries, so a seat that prefers the newest would lose changes, and would need a refresh of everything as well.
So replicas still take turns once a node has over 32,768 pairs of a replica and a limited topic **with channels in it**.
