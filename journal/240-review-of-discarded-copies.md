# The review of discarded copies

A replica [may discard its copy](216-catching-up-in-the-room-that-there-is.md) and keep its vote. Someone who had not written that tried to break promises 1 and 10 with it.

## What held

| Attack | Why it fails |
|---|---|
| Power is lost before the discard's note is durable | The old space is dropped only by a checkpoint that follows the note, so the old copy is back. |
| Power is lost after it, or during the transfer | The note has the end of the discarded log, and the space of an unfinished transfer is dropped. |
| A vote is given, and the replica discards before that is durable | The discard writes a new note, and every answer waits for it. |
| A thrifty leader's followers have different logs | The leader names only an entry that each other voter has confirmed itself. |
| The discarded log ended in an uncommitted entry of a high term | The committed entry beyond it is followed by one of a later term on a majority, so a candidate that the replica accepts exists. |
| The disk is rolled back to before or after the discard | The witnesses notice it as for any disk. A replica with a discarded copy does not pass for an empty one. |

## What did not

- **A salvage could start from a replica that had discarded its copy,** if no other was left. It then went on ignoring entries as a follower, and refusing candidates. It is now replaced by an empty replica first.
- **A leader counted a follower's `matched` as a copy,** although that stays when the follower discards. This was harmless while a discard was the only way to lose a copy, but not beside a
  [log-only replica](239-a-replica-that-keeps-only-the-log.md). The follower's own report now has to show the copy.

## What new seeds found

The seeds with small disks ended each fault before the next, except for a disk that stayed small. Those from 7,500,000 on mix kills, power cuts, isolation, wipes and rollbacks beside a replica that is far behind.
In the first 1,000, replicas discarded 694 copies, and candidates took 94 offers. No promise about data was broken, but two seeds found older defects.

- **A follower filled its disk after an election** (7,500,189). A leader that had restarted measured only the part of the backlog that its log still had, so the follower stopped pausing.
  The next leader had all of it, and sent it before its first heartbeat. The shard's size now stands in for the part that a leader cannot measure.
- **A follower never caught up** (7,500,767). One append that had been read from the leader's disk was lost. Raft then waited for the following entries, and the leader reads entries only for a follower with nothing in flight.
  This needs no full disk: a cut of 50 ms during a long catch-up does it. The leader now starts again from the last match when such a follower has been stuck for 800 ms.

Seed 7,000,047 had failed once while the handling of full disks was being written, and the project has no record of how. It passes at 725d7e2, and just before each of the two later fixes, f2eaabc and 7b3efe8.
So its cause remains unknown. The defects in this entry can fail such a seed, but nothing shows that one of them did.

## A seed that asked the impossible

In seed 7,001,110 one of three shards grew until it alone filled a disk. The seed then added disks of the same size and required every shard to take sends, which no placement can achieve.
The simulator already gave larger disks for this reason when there were fewer than three shards. It now also does when a node without room has only one shard with channels, and that shard's unread messages alone are too many to move.

## What 2,600 older seeds found

- **A follower with room took no entries for a shard that relied on it** (7,001,410 and 7,001,884). Its node's room had gone first to a shard that could not catch up anyway, whose backlog now includes the shard's size.
  So this came with the fix above. A backlog that awaits a transfer now keeps no room, and shards that rely on the node are served as early as those that need it.
- **A node filled its disk within 130 ms of its start** (7,001,706). Its backlogs fitted, but two checkpoints came before one of them was applied, and the second wrote those entries again as if their shard were stuck.
  A checkpoint now does that only if they fit. Two wrong guesses came first: that the backlogs had not been measured, and that needed entries left too small a margin.
- **A node filled its disk within 8 ms of its start** (7,002,414). A leader sent a backlog of 1.1 MB just as it reported its size, and the follower judged backlogs only at each tick. Each append is now counted against the room as it arrives.

## A script that depended on the moment

After the last fix, `two_replicas_with_room_go_on_without_a_full_one_which_catches_up_from_the_log_later` counted three replicas without room, and not four. The fourth was the control group's, which lacked no entry.
The disk's free room rises and falls around the reserve as segments are reclaimed, and that replica pauses only below it. Sampling showed both counts within a single run.
The script now requires at least three at that moment, and all four within a second once the other program has taken the reclaimed room.
