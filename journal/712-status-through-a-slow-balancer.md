# Status gave up behind a slow load balancer

**How it showed.** In the fourth check of the promises, on an overloaded machine, one `runnel cluster status` through the balancer gave no report ([710](710-the-fourth-check.md)).
With round trips of a second between a balancer and the nodes, it said every time that no node answers, although a send got through.

| Cause | Fix |
|---|---|
| Status gave each node 3 s, and a relayed question needs two connections, one after the other. | The 3 s apply to each step. Repeating a step gains no time, so a frozen node costs about as much as before. `cluster wait` and `cluster salvage` ask in the same way. |
| Each question about a probe made new connections. That took so long that the probe's evidence lapsed, and with only the first fix half of the reports called a sound shard unproven. One attempt that failed also replaced a good report. | A survey asks again on the connection that it has, and makes a new one only if that fails. |
| By reading, the first description had 3 s too, which TLS over such a path exceeds. | If a server then says that it serves, the description gets the command's whole deadline. This has no test. |

A node that fails on both connections still loses its earlier report, because its silence is the newer fact. That the check's failure had these causes is not proved.

**Cost.** A frozen node delays a report by 250 ms more, or by 2 s more if it freezes during the survey. On a slow path, status can take several times 3 s. `Builder::probe_node` is now public.

**Tests.** The case `status-through-a-slow-balancer`, and `only_a_new_step_of_a_probe_gains_time` with the mutant `status-has-one-limit-for-all-steps`.
