# 4505. A voter that was far behind passed for ready

**Found by** two independent tests. A node that returned from a cut 45,000 entries behind was ready, and the cluster healthy. So was a node that returned after `heal-after`, while its replica was being replaced. The next eviction then stopped shards for 10 to 50 s.

**Causes.** A replica counted as returning only after its process had started. And readiness excused a replica that was leaving, although the shard still needed its vote.

**Invariant.** A voter that is over 3 s behind what its shard has committed is catching up, whatever the reason. The node's state, `healthy` and `at_rest` go by what it has applied, and readiness by its log.

**Fix.** A leader's heartbeat says how far it has committed. A follower is far behind if it has not got there 3 s later, or lacks any of that after a silence so long.
A former leader counts its silence from its last majority, so a handover changes nothing. A leaving replica is excused only once it has no vote.

**What failed.** At first a lag in applying made a node unready too. An independent test sent one message to each of 450,000 held channels. Their leaders had the records and all followers had to look them up, so every node was unready for 30 s while every shard served.
A load balancer would have dropped them all. A log can lack what is committed only in a minority of a shard's replicas.

**Cost.** An eviction beside followers that only apply late is allowed, and the next leader must apply its backlog first. `cluster wait` does not allow it. A leader of `38686322` does not say how far it has committed.

**Tests.** `followers_that_only_apply_late_are_catching_up_and_stay_ready`, `a_node_that_is_far_behind_after_a_cut_is_catching_up_and_not_ready` and `a_voter_that_returns_while_it_is_being_replaced_is_not_ready_while_it_is_behind`, and the cases `a-notice-to-held-channels-makes-every-node-unready`, `a-node-far-behind-after-a-cut-passes-for-ready` and `a-late-pod-is-ready-before-it-has-caught-up`.
