# A majority with room carries on

## The problem

A test from outside left one node of three with 200 MiB free. All 60 shards refused sends, although two disks were empty. A leader refused as soon
as any replica's disk was nearly full, because every follower wrote every entry and would otherwise have filled its disk.

The [reserve](182-a-reserve-on-the-disk.md) hides that exact case, since its 128 MiB count as free. It does nothing about the cause, so the project's own test fills the disk completely.

## The options

| Option | What is wrong with it, or why it was chosen |
|---|---|
| Remove the full replica from the shard | Two voters cannot outlive the loss of either's disk. |
| Let the full node's writes block, like a disk that hangs | It could not vote, act as a disk witness, or apply the delete that would make room. |
| The leader decides what to send to each follower | A node's room is shared by shards that have many leaders, and each knows of it a heartbeat late. |
| **The follower decides, from what its leaders say that it lacks** | It takes two flags in each report, and a few numbers in each leader's part of a heartbeat. |

A leader refuses sends only when it has no majority of voters that are up, not far behind and not nearly full. A nearly full leader hands over. A nearly full
follower takes entries only if its whole backlog fits, and otherwise ignores them and tells the leader to send none.

When the shard has no majority with room, its calls are rationed, and the full follower may dig deeper to take them. Without that, three disks
that fill together would stop the very deletes that empty them.

## What went wrong on the way

The first version let a new leader assume that a follower lacked nothing until it had heard from it. A script then killed the leader while the full follower was
far behind. The follower believed the new leader for one heartbeat, took the whole backlog and ran out of room. A backlog is now unknown until the follower has said where its log ends.

It also judged backlogs only on disks that were nearly full already. In two of about 400 simulated seeds, a node returned with a little more room than that, and its backlog
filled the disk before the store had looked again. Every follower's backlog must now fit.

## The price

A paused replica falls behind, which a full one never did before. If a second replica then fails, the shard needs the paused one to catch up. If that does not fit, the shard
takes no calls at all, where it used to take commits and deletes. That lasts until the second replica returns or the full disk gets room. If the second replica's disk was
wiped, only room helps, because removing a lost voter is itself an entry that needs a majority. Simulated seeds found this. Two things narrow it: the node gives
its other replicas away, and its transfer may go down to the reserve if no other shard relies on the node. The rest follows from promise 11 and is stated in the guarantees.

That price has since been [removed](239-a-replica-that-keeps-only-the-log.md).
