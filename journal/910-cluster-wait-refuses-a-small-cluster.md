# `cluster wait` ended well although no node could be spared

**How it showed.** A tester of the operator's tools found it ([873](873-cluster-wait-on-a-small-cluster.md)). With one or two nodes, status 0 told a script that it could stop the next node, and that stopped the cluster.

**Cause.** The status meant both "at rest" and "a node can be spared".

**Fix.** It means the second. A cluster of one or two nodes is refused as `UNSAFE`, with status 3, as soon as it is at rest, since no wait would bring a third copy. `--allow-small` asks only for rest.

**Cost.** Scripts that wait for a small cluster must add the flag. The clients' test fixtures and the benchmark do.

**Test.** `disasters::cluster_wait_ends_well_only_if_any_one_node_could_be_stopped`, with the mutant `wait-spares-a-node-of-a-small-cluster`.
