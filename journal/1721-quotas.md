# 1721. Quotas, and who has stored what

**The problem.** A token could use any rate and most of the disks, so browsers needed a proxy. Nodes guessed who was filling the disks from what each subject wrote and how much room the disk lost,
which refused a busy subject before a slow filler ([772](772-a-slow-filler-hides-behind-a-busy-subject.md)). The budget is 8 µs a message, so a check may cost tens of nanoseconds, and no lock or packet.

**Whose bytes they are.** Only the last option was built.

| Option | Verdict |
|---|---|
| The subject in each message, credited when the store reclaims it | 8 bytes a message, and each replica reclaims at its own time. |
| Sums for each subject in the shard's replicated stats | Expiry writes nothing, so each subject would need a timeline in every shard, kept by three replicas and written by checkpoints. |
| The channel's creator pays, or its last writer | One subject could use up another's quota in a shared channel. |
| **The record has its writers' parts, and leaders sweep their records now and then** | 10 bytes a channel, only with tokens. A send compares one word. Restarts, moves and restores need no code. Freed room is found only by the next count. |

**One quota for the cluster.**

| Option | Verdict |
|---|---|
| Each shard or node gets a part | A subject with one channel would get a sixtieth. |
| A home node for each subject, by hash | Every node would talk to every other. |
| Nodes borrow from a central bucket first | A first send would wait for another node, and the control group would be on a message's path. |
| **Nodes spend first, and one seat adds up the debt** | Exact in the long run, since a burst is paid off. Lists are capped for the whole cluster, and nothing is logged. |

A worker gets credit for a 64th of what is left, so a send costs one lookup in the worker's own map.

**What I got wrong.**
- The seat told all nodes only of subjects that had come near their quotas while writing. The simulator showed that a subject's first send after a restart then passes. Reports now carry the topic's quota, and the first 1,024 levels are told regardless.
- A count began when the node's description had a new quota, but looked for it in the shard's log, which was a moment behind. The topic was then uncounted for a minute. The third seed found that.
- I meant to report each node's largest few thousand subjects. With many users near the same quota, each could have had it once on every node.
- A seed counted a split's child twice. I blamed the parent's node for not counting again, and made a new range of hashes begin a count, which changed nothing. A trace showed a handover 3 s later:
  the new node had reported, and the old one waited for its period. Nodes now report as soon as such a count ends. With many channels the two counts still end apart.

**Figures.** `tokens-secure` at 800,000 messages a second among 240,000 channels for 6 s, on a 32-core EPYC with 0.02 cores stolen, one build, alternately without and with all four quotas.
Both sides have tokens, so both keep writers in their records. The p99 is decided by the first second.

| | µs a message | p99 in ms |
|---|---|---|
| Without quotas | 14.47, 14.53, 14.70 | 55, 78, 119 |
| With | 14.97, 14.62, 15.29 | 54, 50, 27 |

The medians differ by 0.44 µs, or 3%, and the ranges overlap. That is far more than a lookup should cost. I have not profiled it.
