# `cluster wait` ends well although no node can be spared

**How it showed.** A tester of the operator's tools ([826](826-an-attack-on-the-operator-s-tools.md)) noted that [782](782-too-few-copies-looked-healthy.md) had narrowed the promise
that the command ends when any one node could be stopped. With one or two nodes it ends with status 0, and only its text warns. The promise has its old words again.

**Cause.** The status means both "at rest" and "a node can be spared". Those differ only below three nodes.

**Why it is open.** Scripts that found, grow or upgrade a small cluster wait for status 0, and so do this project's tests. Another status would break all of them, and no wait would bring a third copy.

**Test.** `disasters::cluster_wait_ends_well_only_if_any_one_node_could_be_stopped`, which is expected to fail.

**Fixed since,** by [910](910-cluster-wait-refuses-a-small-cluster.md).
