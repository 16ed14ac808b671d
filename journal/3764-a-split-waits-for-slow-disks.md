# A split waits, while it still serves, until slow disks have ended their checkpoints

**The problem.** With syncs of 490 ms, a split held up its upper half for up to 12.2 s ([2038](2038-three-promises-that-stay-broken.md)). That is within the assumptions of promise 11. Automatic splits wait for such disks, so only an ordered one meets it.
The nodes' logs show where the syncs go:

| Step | Syncs |
|---|---|
| The split's entry is committed | 2 |
| A checkpoint that is already under way ends | 0 to 9 |
| The split's checkpoint: its note, and the index's ingestion | 1 or 2, and 7 |
| The child's identity, the candidate's vote and the voter's, each behind a sync that is under way | Up to 6 |
| The first entry, the session and the send | 2 or 3 |

| Option | Verdict |
|---|---|
| The child serves before its first checkpoint ([2604](2604-waits-that-are-still-open.md)) | Not built. Recovery would have to replay entries into a space that does not exist. |
| The child begins with a leader | Not built. It saves at most six syncs, which is too little alone, and a salvage's doubts rest on that election. |
| An order is refused beside slow disks | Not built. A busy machine would then refuse splits at random. |
| The wait for the other checkpoint comes before the split, while both halves serve | Chosen. |
| A request for pre-votes does not wait for the child's identity to be durable | Chosen too. |

A node with very slow syncs begins no routine checkpoint once a split is ordered, as before a backup's cut, and says in its heartbeats whether it is ready. The leader goes on serving until a majority is, for at most 7 s.

**Why it is safe.** A leader that goes on serving is one that has yet to hear of the split, which any late description brings about. It still closes every session before it proposes the entry, and no replica begins to serve while a split is due.
So no entry after the split is for the upper half. A checkpoint is deferred for at most 10 s and twice the usual work, and not at all if room, an erasure or a repair needs it.
A pre-vote changes no term and no vote, so it needs nothing to be durable. Its request still waits behind a vote of its sender, whose election it would spoil.

**Figures.** The longest send in each round of `a-split-on-slow-disks-stops-a-half`, with development builds on a machine whose load was 50 or more:

| | Seconds |
|---|---|
| Before, in two runs | 11.2, 12.2, 10.7; 9.7, 10.7 |
| After, in three runs | 8.7, 8.8, 9.2; 8.7, 9.2, 8.7; 8.7, 9.2, 8.7 |

The two changes were not timed apart. By the table, the first saves up to nine syncs and the second up to two.

**Still open,** by reading. The margin is under two syncs. A merge or a reclaiming that commits to the index first, or the checkpoint of a split that was ordered at nearly the same moment, would use it up.

**Tests.** That case must now pass. `a_split_on_slow_disks_loses_nothing_whenever_a_fault_comes` has kills, cuts and hung disks during the wait and after it.
