# 4505. A voter that was far behind passed for ready

**Found by** two independent tests. A node that returned from a cut 45,000 entries behind was ready, and the cluster healthy. So was a node that returned after `heal-after`, while its replica was being replaced. The next eviction then stopped shards for 10 to 50 s.

**Causes.** A replica counted as returning only after its process had started. And readiness excused a replica that was leaving, although the shard still needed its vote.

**Invariant.** A voter that is over 3 s behind its leader is catching up, whatever the reason. Readiness, the node's state, `healthy` and `at_rest` all go by that.

**Fix.** A replica enters the same state as after a restart when it misses its leader's index by 3 s, or hears of entries that it lacks after a silence that long. Entries that it has, and that are not committed, do not count. Otherwise a shard that had stopped would make its nodes unready.
A former leader counts its silence from its last majority, so a handover changes nothing. A leaving replica is excused only once it has no vote.

**Cost.** A load balancer drops a node whose replicas are that far behind in an overload.

**Tests.** `a_node_that_is_far_behind_after_a_cut_is_catching_up_and_not_ready` and `a_voter_that_returns_while_it_is_being_replaced_is_not_ready_while_it_is_behind`, and the cases `a-node-far-behind-after-a-cut-passes-for-ready` and `a-late-pod-is-ready-before-it-has-caught-up`.
