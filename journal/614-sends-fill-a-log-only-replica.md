# Sends that were under way use up the room of log-only replicas

**How it showed.** The first run of the mode `log_only` (seed 610105, at c64e799) had every attach refused for a minute, in all twelve shards, until the dead node was back.
One shard also took no delete. Four more runs held. `log-only-full-of-sends` shows the same with no other load: a node dies during a burst of 40 MiB, beside a full one that is far behind.
Nothing was lost. The documents promise that commits and deletes go on after about 5 s (D25).

**Cause, by reading and by a control.** A log-only replica begins after the last entry that both other copies are known to have. The sends that follow that entry count against
its node's limit, which is half of what is free beyond 64 MiB. Catching up in the other shards has just used most of what was free, so with 93 MiB left the limit was 14 MiB,
and the node's log had a segment of 15 MiB. The node has one allowance for all shards, which is then zero. With 3 s of quiet before the death, none of seven runs failed.

**[690](690-room-for-log-only-replicas.md) fixes most of it.** This was the limit of `log-only-limit`, but reached without a single commit, and far below 64 MiB.
