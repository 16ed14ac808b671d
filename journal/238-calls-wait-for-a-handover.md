# Calls wait for a handover

## The problem

[The audit](232-audit-of-pipelines-and-failovers.md) filled one disk, and 34 sends and an attach were refused with `DISK_FULL` although every shard had a majority with room.
A script in the simulator showed the same refusals. A leader whose disk had dropped below its reserve refused at once, and its handover came up to half a second later.
A second script found another cause. A follower with room did not count while it called its disk slow, although it was still confirming entries.

## The options

| Option | What is wrong with it, or why it was chosen |
|---|---|
| Accept sends until the handover | The leader writes every entry, and would spend its reserve on them. |
| Refuse with `OVERLOADED` | The libraries wait that out for sends, but not for attaches or commits. A client of the bare protocol, such as the audit's, still sees a refusal. |
| Hand over at once, without waiting for a fit successor | It narrows the moment and does not close it, and it does nothing for a follower that is a little behind. |
| **Let the calls wait at the leader** | A leader already keeps calls that wait for its clock, within a budget, and clients send those again to its successor. |

Calls wait only when a shortage begins, only if a majority of the voters has room, and for at most 3 s. Commits wait too, because a session's calls must keep their order.
A shard that really has no majority with room refuses at once, as before. A slow follower now counts until it has confirmed nothing for 2 s.

## The result

`audit/run --act full --nodes 5 --seed 16` and `--nodes 3 --seed 24` were each run once with the fix, at 9d799b1 before its rebase, with a debug build on a shared machine.
Both passed, with 250,755 and 219,784 sends. The moment is narrow, so the scripts in `disk_space.rs`, which fail without the fix, are the better evidence.

## A new leader's first calls

The test `a_full_disk_refuses_whatever_would_create_a_record_until_a_delete_makes_room` then failed in 12 of 48 runs: a send was refused, and the next attach made a record.
A new leader refuses sends at once, but it wrote that to its log only at its first tick. It now does so before its first call.

On a busier machine the same test then failed in about a third of its runs, after its restart of all nodes, for two more reasons.

- A node could serve before its store had first said that the disk was nearly full. The store now says so with its first report of the room, and a restart does not end that state.
- A thrifty leader had kept the last entry from one follower, and its log began after that entry when it restarted. The transfer did not fit. A leader is no longer thrifty while it refuses sends.

With both changes it failed in 1 of 59 runs, six at a time, at a load average of about 90 on 32 cores. That run ended as the second kind did: a replica had no room to catch up after the restart.
Presumably it was behind when all nodes were killed. [241](241-a-restart-keeps-what-a-follower-lacks.md) and [585](585-a-replica-without-room-on-full-disks.md) fix that.
