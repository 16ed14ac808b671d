# A burst of sends to dormant channels stopped every shard

**Found by** an independent test. With reads of 1 ms, one send each to 1.2M dormant channels failed 13 of a bystander's 50 calls, and caused 875 elections.

**Cause.** Any number of lookups could enter the log ahead of another subject's send. Each step's lookups were one job on one thread, and the wait was taken for a hung disk.

**Fix.** A job has 32 names, shards take turns at the disk, and the node has a bound on those under way. A leader measures the pace of its lookups, and refuses the subjects that have most once 0.5 s of them are outstanding.
Only the oldest job is timed, so a queue that advances is no hang. In the case no call failed, the slowest took 1.5 s, and there was no election.

Deferring the calls in place of refusing them would have needed a queue with a bound of its own, and the libraries repeat a refused send anyway. They do not repeat other calls, which are therefore refused only at 3 s.

**What an independent test then found.** With reads of 50 ms, a job waited over 3 s behind other shards' jobs and passed for hung. That stays open, and so do two more.
Sends to held channels cost the leader no lookup, so nothing keeps followers
from falling far behind, and a failover then waits for them. A burst of attaches is in the log before the disk's pace is known. Both need calls that wait outside the log, by subject.
That failover took 11 to 21 s before this change, and takes 35 to 61 s with it, for a reason that has not been traced. Two remedies were tried together, and undone: followers left the disk to a new leader,
and a job had 20 s while other shards' were answered. It then took 112 and 121 s, and over 70 s with only the second.

**Cost.** The burst goes at the disk's pace. Until that is known, which takes 0.1 s, sends may have 32,768 lookups outstanding on a node.

**Test.** `a_burst_of_lookups_on_slow_disks_delays_another_client_little_and_moves_no_leader`, with the mutant `memory-lookups-are-not-shared-out`.
