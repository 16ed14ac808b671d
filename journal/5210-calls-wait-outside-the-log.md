# Calls wait outside the log for their lookups

**This was [undone](5207-the-waiting-room-is-undone.md), and its tests and mutants are only in the history.**

**The problem.** Two bugs had one cause. A burst of attaches to dormant channels was in the log before the disk's pace was known ([4533](4533-a-burst-of-lookups-stopped-every-shard.md)).
Sends to held channels cost only the followers lookups, so nothing bounded those, and a failover waited for them ([4550](4550-a-backlog-lost-its-records.md)). Both were **found by** independent tests.

**The invariant.** The log holds only about as many lookups as the leader, and the better of its followers, have lately done in 100 ms.

**Options.** Only the last was built, so the others have no numbers.

| Option | Why not |
|---|---|
| Followers keep all held records | That doubles the memory for holds, and does not help a follower that has restarted. |
| The leader sends its record along | A record has the places of its messages in one node's log. |
| Followers report in heartbeats, and the leader refuses | In 0.3 s a leader accepts 30,000 sends, which are a minute of a slow disk. The bound must hold before any report comes. |
| A small window, and refusals beyond it | A frame of 5,000 sends would have 95% refused on a fast disk too, and no library repeats an attach. |
| Followers confirm an entry only once they have its records | It needs no new message, but slow lookups would look like slow syncs, and move leaders. |
| **A small window that grows, and calls wait beyond it** | Chosen. On a fast disk a burst waits for a few round trips. |

**What had to be added to make waiting safe.**

- A session's numbers must reach the log in order, so a connection's later calls wait too. Queries wait apart, or a scan would hold up its own client's sends. A reattach or an extend passes, and a loan is spared while its call waits.
- The HTTP server has all subjects on one connection. Only a send may hold that up, and for 0.5 s.
- A call stops counting after 25 ms without a report, also if it is not committed. Otherwise a slow sync or a long link would keep the window small.
- Going by the slower follower would let one bad disk slow a shard. So the slower may be far behind, and hands over if it is elected.
- A follower that has the first half of a burst's records makes the window grow before the misses begin. So a burst can make it 3,072 for a node at most, and only a load that lasts for a second makes it more.

| Case, one run each on five cores of a machine whose load was about 60 | Before | After |
|---|---|---|
| `a-notice-to-held-channels-holds-up-a-failover` | 3 to 90 s (4550) | 1 s |
| `a-burst-of-attaches-to-dormant-channels-fails-other-users` | A bystander's calls failed | None failed, and the slowest took 1.0 s |

**Cost.** Sends to quiet held channels now go at the followers' pace: 236,000 of that case's 450,000 were stored in 30 s. A follower of `38686322` reports nothing, so during an upgrade nothing is held back for followers.
A loan's attach, a commit, and the HTTP server's calls other than sends and reads never wait for the window. The older refusals still bound those.

**Tests.** Five scripts at the end of `memory.rs`, with the mutants `lookups-*`. The simulator's seeds seldom fill a window, so 288 seeds also ran on a build whose windows had one lookup. All passed.
