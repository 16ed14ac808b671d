# Messages are repaired one by one, and a tombstone is never final

**The problem.** One flipped bit in one message made its whole replica stop voting and copy the shard again. An only copy could not do that, so it sent final tombstones, and
five fixes ([971](971-a-damaged-only-copy-was-never-copied.md), [976](976-a-damaged-voter-of-two.md), [1061](1061-tombstones-for-what-a-learner-had.md), [1112](1112-a-full-learner-was-replaced.md),
[1113](1113-a-full-learner-held-up-an-empty-one.md)) then chose which learner might copy from whom. Five known issues were left, and one lost messages. All came from two choices: the unit of repair was the shard, and a tombstone was final.

**The choice.** A tombstone is an entry of the index that means "missing here". The replica asks all nodes of its shard for a copy until the message is no longer held, and stores it through the moved
entry that reclaiming already had. The order among learners, `Lead::source` and the rule that a damaged only voter goes to three voters at once are gone.

## Options

| Question | What lost | Chosen |
|---|---|---|
| Where a tombstone lies | In a kept segment, as in format 5. Reclaiming would copy it, and could write its moved entry over a repair's. A start could not count them without reading every segment. | In the index. Reclaiming moves only intact messages, so the two need no lock. |
| The name of a message that the scrub finds damaged | Names in the segments' contents would make every checkpoint larger. To ask by position alone fails for a channel's last seven messages, whose places are in its record. | A search of the topic's records for the life. It also shows whether the message is held. |
| A read that meets damage | To hand over fails if two replicas have different damage, or only a learner has the copy. To refuse at once ends a hold for a fault that takes milliseconds to mend. | It waits. `DAMAGED` needs an answer from every node, and `UNAVAILABLE` is given until then. |
| A damaged entry that a follower needs | To replace the leader's replica, as before, brings back the need for room. | The follower gets a transfer. |
| A node that may have the last copy | To keep it a member stops the next move. A replica that lingers outside the description would let a drain end, and the operator switch the machine off. | It stays among the shard's `leaving` nodes, and the move counts as over for all else. |

None of the losers was built.

## What the simulator found

Of the first 2,500 fresh seeds with damage, two lost a message with only one bad disk and one node down. My guess had been that an entry which its replica never heard to be committed is no copy, and I had written that down as a limit.
But the last entries before a crash are always like that, and they are just the ones that a lagging third replica lacks. The node came back after it had been replaced, so no leader told it anything, and it answered that it had no copy. A transfer would have dropped those entries too.
The request's last applied entry did not help, since the node's log ends before it.

A summary now keeps the last entry of each of its last 32 terms. An entry of term t at or before that term's end is committed, so the node commits its own log from that, takes a checkpoint and answers.
If its entries are older than those terms, it never says that it lacks the message. The same seeds showed copies being appended to the bad last sector of a kept segment. A damaged segment is now closed.

The next 2,500 fresh seeds all passed. The seeds with much damage now aim some of it at messages: the first campaign had 12,086 repaired messages, 1,871 reads that waited and 267 transfers with tombstones.

## Figures

Three nodes and one shard on `tmpfs`, on four busy cores, one run of each. The old build was a release build, and the new one an optimized test build. The leader's disk was damaged.

| | Shard | Before | After |
|---|---|---|---|
| A read of one damaged message | 12 MB | 36 ms | 8 ms |
| | 500 MB | 18 ms | 17 ms |
| Until the replica is whole again | 12 MB | 371 ms | 8 ms |
| | 500 MB | 1,907 ms | 17 ms |
| Reading 20,000 messages that are all damaged | 12 MB | 0.31 s | 5.5 s, and then 0.17 s with a handover |
| | 500 MB | 0.19 s | 3.5 s, and then 0.13 s with a handover |

The last rows were the worst gap. Batches of 256 took 7.0 and 7.6 s, and I guessed that four times fewer commits would be three times faster. Batches of 1,024 gave only the 5.5 s.
The old build was quick because its leader made way, so a leader that finds 128 damaged messages at once now does that too.

A folder in which `4c8de10f` had stored a tombstone was repaired 4 s after the upgrade, from a node that had the message again.

## Limits

- A tombstone of format 5 counts as missing only once a read, a transfer, reclaiming or the scrub has met it.
- The search for a name reads all of a topic's records in that shard, on the thread that reclaims.
- A damaged index still needs room for a second copy of the shard, which stops a cluster of two that has none.

**Tests.** `message_repair` in the simulator, `repair` in the store, and the mutants `repair-*`. Three cases needed a second node that stays a learner, which no longer happens.
`a_message_that_only_a_lagging_replica_has_intact_comes_back_to_all` replaces them on real processes.
