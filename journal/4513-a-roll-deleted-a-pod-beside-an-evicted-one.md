# 4513. A roll deleted a pod while another was being evicted

**Found by** an independent test with the real API server and controllers. A drain evicted one pod, `deploy/roll` deleted another 2 s later, and two of three nodes were down.

**Cause.** An evicted pod serves through its hook of 5 s, so `cluster wait` passed. And `kubectl delete` heeds no disruption budget.

**Fix.** Whatever stops a pod goes through the budget. The script evicts, and after a refusal by the budget it waits for the cluster again. Any other refusal ends it.

**Tests.** `an_upgrade_evicts_a_pod_only_once_the_cluster_and_the_budget_can_spare_it`, and the case `roll-deletes-a-pod-beside-an-evicted-one`.
