# Room for log-only replicas

**How it showed.** `log-only-full-of-sends` ([614](614-sends-fill-a-log-only-replica.md)): a node died in a burst of sends, and no shard took a commit, with 86 MiB free.

**Causes and fixes.** All three are in [`broker/room.rs`](../crates/core/src/broker/room.rs). Each has a script in `log_only.rs` and a mutant. The rule for when a copy may be discarded is unchanged.

| Cause | Fix | Script |
|---|---|---|
| The limit was half of what was free beyond 64 MiB, so it fell with each entry that was taken. In the reserve it ended at 21 MiB. | The entries must fit twice with 16 MiB to spare, which is what a checkpoint needs to write them again. That is 56 MiB in the reserve. | `calls_go_on_after_a_death_in_a_burst_of_sends` |
| Sends could use all of the limit, and the node has one allowance for all shards. | A replica's first backlog must leave three sixteenths of it. | `sends_that_do_not_fit_stop_only_their_own_shard` |
| The first few shards caught up in half of the reserve, before the others became log-only. With only the other two fixes, the case still failed so. | If not all can catch up, a follower that could become log-only leaves the reserve alone. | `a_shard_that_could_catch_up_leaves_room_for_the_logs_of_those_that_cannot` |

A small backlog, such as an election's entry or a delete, is also taken when the limit has fallen below what the replicas have, for as long as there is headroom. That has no script of its own.

**Cost.** A shard that could just have caught up in the reserve now waits 5 s and becomes log-only like the others, so its second full copy is the absent node's.
Checkpoints write more entries again. Until their old places are reclaimed, commits can be refused for a moment.

**Still open.** The case passed three of four runs, or ten of eleven deaths, with a debug build on a shared machine. In the other, one shard of three stopped, and the other two went on.
Most likely the 40 MiB burst and the sends of the heartbeat before it were more than the 45 MiB that fit. Nothing can commit after those entries until they are on a second disk, not even a delete.
`calls_go_on_after_a_death_in_a_burst_that_does_not_fit` shows that every time. Both it and the case are expected failures.

Taking entries that fit only once would raise the bound by a few MiB, up to the limit in memory. But no later segment of the log could then be reclaimed, and a long outage would fill the disk.
