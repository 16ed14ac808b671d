# Repairing a damaged replica in place

## The problem

In a test from outside, one node of three was dead and one bit flipped on another. A bit in a message stopped 1 of 60 shards, and a bit in the index stopped all 60.
The damaged replica became a new, empty one. Admitting that takes a majority of the old voters, and only one of them was left. A sector that gave `EIO` was worse:
the node exited after every start.

Keeping the replica's id is easy. What is hard is that it may have confirmed entries which only it and the absent node have. A [thrifty leader](194-a-thrifty-leader.md)
makes that usual. If it took the third replica's copy and then voted, those entries would be lost. "Protocol-Aware Recovery for Consensus-Based Storage" (Alagappan et
al., FAST 2018) shows that most systems either lose data or stop here.

## Options

Only the last was built, so the others have no figures.

| Option | What is wrong with it, or why it was chosen |
|---|---|
| Fetch only the damaged message, as the paper does for an entry | It is the cheapest for one bit. It does nothing for the index, which all shards share, so it would be a second mechanism beside one of those below. |
| [Discard the copy and remember where the log ended](216-catching-up-in-the-room-that-there-is.md), as a full replica does | This was our first plan. The shard stops for the whole transfer. It also waits for the absent node whenever the damaged log was the longer one, as a busy leader's is, although the entries in question are intact. |
| **Give up the checkpoint, and keep the log after it** | Damage to old data does not touch the unapplied entries, which are in memory and at the end of the log. So nothing that was confirmed is dropped, and Raft needs no new rule. |

The replica stops applying at some entry A. It takes only a checkpoint at or after A, and writes its later entries again behind it. It goes on confirming entries
meanwhile. A is committed, so a replica that has A may apply it without a leader, and takes a checkpoint at once if it needs to.

For a damaged index, A is the lost checkpoint. The note that ends each checkpoint now says where that stood, and where the log must be read from.

## What still waits for the absent node

- **The other replica lacks A.** Then A is intact only on the absent node. Going on would lose it.
- **A start finds the log since the last checkpoint damaged.** The batch that can't be read may hold a vote, or the only other copy of a committed entry, for any shard.
  The paper keeps two copies of the vote and a separate identifier for each entry in order to tell which. That costs a second write in every sync, and we did not pay it.

## Should a damaged replica vote?

Its term, vote and log are intact, so Raft would be safe if it did. A damaged leader could then hand over to the one remaining follower at once, and that shard would
not stop during the transfer. Promise 10 says that it does not vote, and promise 11 excepts the wait, so we kept to that. If the wait for a large shard matters more than
the promise, the change is one condition in `Replica::receive`.

## What we got wrong

- We expected a node to restart after replacing its index as it does after a crash. But that needs the word of a witness that is down, unless it has been
  [excused](210-excusing-absent-witnesses.md), which takes 7 s. The process has not ended, though. It remembers how far its log had got, which is all that a witness would tell it.
- We first took any bad sector after the start of the replay for damage. A recycled file can have one far beyond the log's end, and that would have cost the node all of its votes.
- The simulator's new check first failed in 9 of 400 seeds. In the six that we read, the damaged node had excused the replica that was cut off and then lost its other witness, so
  it could confirm nothing with or without damage. Promise 11 excepts that, and so does the check now.
