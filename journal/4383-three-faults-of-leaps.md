# 4383. Three faults of leaps

[4221](4221-reads-since-a-time-beside-streams.md) left a read that begins early, and four stories in which no read succeeds.

## No read succeeds

**Cause.** All four wait out the quarantine, after which the cluster follows the leap. A leader's time then stands still until it has logged that, and it proposed one leap for as long as any was unlogged.
Over slow links the clocks go further while that entry is on its way. The rest was never proposed, so the shard took no call again under that leader. The reboots had no part in it.

**Fix.** Only a leap that has yet to be applied holds the next one back.

**A wrong guess.** I first dumped the clocks, expecting a vote that never settles. They were all settled.

## A read begins early

A period of doubt is refuted only if the bounds have not moved towards clocks that were ahead since it began.

| Story | Cause | Remedy |
|---|---|---|
| 444 | Bounds that had widened in a cut narrowed again, and that passed for such a move. | It is none if they end within 250 ms of where the node's wall clock, without its jumps, has carried them. |
| 1165, from a longer sweep | A node that had rebooted knew of no earlier time, and so could refute nothing. | A starting node takes that time from the peer whose bounds it takes. An earlier release tells none, and then nothing changes. |

**What the first remedy risks.** All clocks are set ahead, and during a cut the leader's clock also gains just as much, to within 250 ms. The move is then unseen, and a read can leave messages out.
That needs most clocks wrong and one drifting, which is beyond the guarantees, while story 444 is within them. The word of a majority of nodes would close it, and was not built.
A node whose own clock drifts, or whose links blur the time by over 250 ms, still takes a long cut for a move. Its reads can begin early until another node leads.

## Result

No message was left out, and no read failed, in 1,300 stories with all clocks set, 600 of streams, 300 with two steps, and 2,400 with one wrong clock. Two of the last read early.

**Still open.** In 1342 the leader's clock is ahead when a node returns from a cut of 4 s. That node's bounds are wide and could hide a leap, so a message gets a doubt of 1.3 s, which nothing takes back later.
Logging it as a leap's period would let it be refuted, but 4004 made it a doubt because such periods were refuted wrongly. It is an expected failure. Story 2052 fails just after a pause, and is taken for the same without a trace.
