# A follower evicted the records that its backlog needed

**Found by** an independent test, `a-notice-to-held-channels-holds-up-a-failover`. After one send to each of 450,000 held channels, with reads of 5 ms, a failover took 35 to 61 s. On `38686322` it took 11 to 21 s.

**Measured,** every 3 s, from each node's metrics and its threads' counts of reads. Both builds look up on three threads, at 600 to 700 reads a second for a node, since the pool does not grow beside reads of over 2 ms.
So neither the disk's queue nor the size of a job was the cause, which were the first guesses. The number of lookups differed. When the sends begin, a node still has most of the 300,000 records that it follows.
`38686322` then looked up 7,000 to 172,000 of them. The new build looked up all 300,000 on the node that was watched to its end, and the new leader's tables shrank from 151 MB to 80 MB while it waited.

**Cause.** `38686322` pinned an entry's records when the entry arrived. Since [4530](4530-one-budget-for-records.md), only the next 4,096 commands are prepared. A follower that waited for a few records
went on evicting those that its later entries needed, and each entry that it applied moved the clock hand further. Two shards' blocks also outgrow the index's cache of 64 MiB, so many lookups then cost a read each.

**Fix.** A replica with committed entries that are not prepared evicts nothing, unless the tables have used half of their slack.

| Build | Failovers, in seconds |
|---|---|
| `38686322`, release | 5, 9, 11, 18, 65 |
| The same, after 100 s of quiet in place of 15, in which followers evict more | 50 |
| Before the fix, debug | 49, 94 |
| Debug, preparing every entry as `38686322` does | 2, 3, 8, 53 |
| Debug, a first form of the fix that evicted nothing while any entry was unprepared | 25, 90 |
| The fix, debug | 3, 4, 6, 7, 8, 12 |

The machine's load was 40 to 95 on 32 cores, and several runs went side by side. The fourth row rules out the debug build as the cause. Preparing everything was not kept, since it has no bound on memory.
The spread is wide in every build. It seems to depend on how much of which shard the new leader had evicted before it fell behind. Nothing in the fix explains why its first form did worse, so expect such runs of the fix too.

**Cost.** The tables of a replica that is far behind can pass the cache's size by up to a sixteenth of the node's memory, which is within the budget.

**Still open.** A follower that has evicted the records before the sends come must look up each, and nothing slows the leader for that. The case therefore passes or fails by chance.
`a_failover_after_sends_to_many_held_channels_ends_in_time` shows it every time. A fix needs followers to report what they have applied, and leaders to ration by that.
More threads would shorten the case, whose delay has no limit on reads at once, but would lengthen the queue of a saturated device, in which the log's syncs wait too. That was not tried.

**Test.** `a_follower_keeps_the_records_that_its_backlog_needs`, with the mutant `memory-a-backlog-loses-its-records`.
