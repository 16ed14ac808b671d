# 1364. What Kubernetes, Cargo and a memory limit do to a node

**A rolling update deleted a pod while another was down** (`upgrade-deletes-a-pod-while-another-is-down`). With `Parallel` the controller looks neither at lower pods nor at
the disruption budget. `OrderedReady` would stop founding, and every restart of all pods, since a node is ready only once it has met others. A `partition` is safe only
until someone forgets to raise it again. So the strategy is `OnDelete`, and `deploy/roll` asks `runnel cluster wait` before each pod.
The first manifest could not be applied over the old one, because the server had filled in `rollingUpdate`. Only a run against the real API server (1.34.3) showed that.

**`cargo install` did not compile,** since it paired `lsm-tree` 3.1.10 with `sfa` 1.0.1. The difference to `lsm-tree` 3.1.14 changes no file format, and fixes nothing that
Runnel uses. It adds a warning at each start when a shard of the cache is under 1 MB, which an operator could do nothing about. So `sfa` is pinned instead, and so is `raft`.
`cargo check` passes without the lock file.

**The default budgets add up to 5.4 GiB** with 50,000 HTTP/2 readers, beside 768 MiB that have no flag, and the manifest allows 4 GiB. They are now scaled together, by the least of the
machine's memory and the control groups' limits. That is arithmetic, and no node has been filled under a real limit. Refusing to start was rejected, since a small node that is seldom full works well.

**A machine's own name that is a loopback address** is refused only if a peer's is not. Listening on all addresses instead would open a port that the operator did not ask for.
