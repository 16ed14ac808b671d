# 4515. Status took a handover for an outage

**Found by** an operator's trial of the console ([4421](4421-five-faults-of-the-console.md)), which was mended then. `cluster status` still called a shard leaderless now and then, while a returning node was handed its shards.

**Cause.** Nodes answer at different moments, and a handover can fall between two answers.

**Fix.** A survey asks again while a shard has no leader and no fault explains that, for as long as it would await a probe. 4421 feared that every status of a real outage would wait. Only one without a known cause does, for 4 s.

**Test.** `a_shard_without_a_leader_is_worth_another_look_only_if_its_nodes_could_have_one` shows the rule. The race itself showed in 1 of 12 returns, and was not run again.
