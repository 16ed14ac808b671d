# Open: the limit of log-only replicas

**How it shows.** With one node down and another full, commits stop once the full node's log-only replicas have 56 MiB of their 64, even if its disk has room ([587](587-two-waits-for-room.md)).

**What was built.** A trial build had no limit in memory, and let the entries use all the headroom without room to write them again. That is the most that keeping them only on disk could give.
It answered 229,138 commits in the 120 s of `log-only-limit`, and had then used 61 of about 96 MiB. It was not kept:

- It only moves the stop to the end of the disk.
- Entries that cannot be written again keep every later segment, so the node could no longer get its room back.
- Memory had no bound. To bound it, an offer would have to read its entries from disk, and so would the end of a transfer and a start. Promise 1 rests on all three, and they were not rewritten.

**The case no longer shows it reliably.** [690](690-room-for-log-only-replicas.md) raised the limit in the reserve from 21 to 56 MiB. Two runs then passed, with about 143,000 commits each, only because their 120 s ended first.
A faster machine may still reach the limit. A third run failed for another reason: the disk was full to its last MiB, most likely because the case's filler took the reserve as the node released it.
The case is unchanged. `commits_go_on_beyond_the_limit_of_a_log_only_replica` reaches the limit every time. Both are expected failures.
