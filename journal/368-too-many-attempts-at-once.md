# Too many attempts at once

**How it showed.** When 20 nodes fell silent, a client briefly had 141 sockets. In a large cluster that would pass the usual limit of 1,024 open files.

**Cause.** Each node got a relayed attempt every 500 ms, each attempt lasted 3 s, and nothing bounded their sum.

**Fix.** In all three clients, while 16 relayed attempts are under way, only a node that has none gets another. A client then has about two sockets a node.
A plain limit would let a few frozen nodes use up the attempts that the others need.

**Tests.** `connections::a_large_cluster_that_falls_silent_costs_few_sockets` in Rust, and `test_many_silent_nodes_cost_few_sockets` in Python.

**Cost.** While many nodes are silent, a frozen relay can delay the next attempt for a node by 3 s, where it was 500 ms.
