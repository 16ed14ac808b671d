# Moving a shard, and when its old replica may go

**The problem.** Nodes join, drain and die, so replicas must move, and the old node must get its disk back. Deleting a
replica is the same as losing a disk. If it happens a moment too early it uses up the one loss that a shard can bear,
and nobody knows.

This was settled by argument and then by simulation, not by measurement: the options differ in what they survive.

## Who does it

| Option | Why not, or why |
|---|---|
| The control group drives each step | A lost replica could not be rebuilt while the control group is down, and a plan would have to survive its leaders. |
| **It names the nodes; the shard's leader gets there** | The code that rebuilds a wiped replica already did this. A move that is overtaken needs no undoing: the target just changes. |

The control group's leader proposes whole descriptions, each valid only on top of the one before. So its planning
need not be the same from one release to the next, and none of it runs while entries are applied. The price is an
entry as large as the description, about five times a second while things move.

## Three ways to delete too early

Each of these was the design for a few minutes.

1. *Delete when the description no longer wants the node.* Plainly too early; so a shard has `leaving`, which only
   its leader's report clears.
2. *Report when the removal is committed.* The `raft` crate changes members when an entry is **applied**. With voters
   A, B, C, D and C's removal committed, B and D may not know. If A then dies and C has deleted, they need three votes
   of four and have two, for good, after one failure. So every remaining voter must say that it durably knows.
3. *Let each leader follow its own copy of the description.* A move is called off, and reported as over without any
   entry. The next leader still has the older description, and promotes the very replica that is being deleted. So a
   move begins with an entry that names its version, and a leader with an older description changes nothing.

## Add first, or remove first

A wiped voter is removed before its successor is added, as before. For a node that is only silent it is the other
way round. Removing it first leaves two voters, and if one of those then loses its disk the shard is stuck, although
the silent node may be merely cut off and the promises still apply. Adding first is stuck only after two real losses.

## What else it broke

- A founder made its first replicas whenever it had none. After a deletion that would bring back a voter with an empty
  log, and two such could elect each other. Now a disk that has ever had replicas makes no founders.
- The control group's first state was rebuilt from the present members. It now begins empty, and its first leader
  proposes the first description.
- A replica that is being removed can be elected, and commit its own removal. It steps down as it applies that.
- The simulator found on its first run that a leader with a hung disk never handed over while a change of members
  was under way, since it waited to apply that change.
- Every node used to send each new description to every client. With 200 nodes and 3,000 clients that is 600,000
  copies for each step. So I had them get one only when members or topics change, when all is at rest, or when they ask the
  wrong node. That was too little: seed 1000074 had a leader fall silent in the middle of a move, and its client took 4.4 s to find
  a successor that it had never heard of. Its leader now tells them the shard's nodes when it begins to move ([096](096-bugs-in-changes-of-members.md)).
