# 666. Eras piled up while the control group's leader had no other replica

**How it showed.** By reading [602](602-eras-piled-up.md), and then in the simulator, with nine nodes, one shard and a drain. A topic's admin could make `idle` longer without end.

**Cause.** The control group keeps no eras, so its leader judged by the other replicas on its node. With few shards for the nodes, it may have none.

**Fix.** Heartbeats to the seats name the topics that are at the limit, and the leader goes by those too.

**Test.** `topics::eras_are_limited_although_the_control_groups_leader_has_no_other_replica`, with the mutant `bounds-eras-of-peers-ignored`.

**Cost.** The news takes up to a second, so that many changes can pass the limit, and a longer `idle` may be refused for as long after the eras have gone. The new field is safe to ignore.
