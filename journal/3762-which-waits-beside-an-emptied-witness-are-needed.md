# Which waits beside an emptied witness are needed

[2604](2604-waits-that-are-still-open.md) held that a third kind of run, in which an empty disk is only a witness, would end both stories of [2042](2042-an-emptied-witness-and-a-cut-link.md). For one of them, nothing can.

## Beside a node that is down, waiting is the only safe answer

Of four nodes, D is down, and C runs on an empty folder. One of C's shards has no majority, so C's former disk may be needed, and must stay valid. Suppose that A and B confirm a write at time t, by any protocol.

1. All that is recorded about that write is on A, on B, and in C's empty folder.
2. Now C's volume is mounted again, D returns, and B goes down. A is rolled back to before C lost its volume, and is the only bad disk.
3. A, C and D then have just the disks that they would have if all nodes had lost power at that earlier moment. They hear nothing else.
4. After such a loss of power, three of four nodes must start unaided. So they start now, and A and C are a majority that lacks the write.

A third kind of run changes nothing, since it too could be recorded only by A and B. The other way out is that no node restarts while one of four is down, which is by far the more common fault ([2605](2605-waits-that-no-protocol-avoids.md)).
So the wait ends only when D or the volume returns, or an operator says that the volume is gone. Promise 11 excepts a node that cannot reach enough witnesses, and the table of failures has the row.

The expected failure `shards_serve_beside_an_emptied_disk_and_a_move_whose_leaving_node_has_died` demanded the impossible. `shards_beside_an_emptied_disk_and_a_move_whose_leaving_node_has_died_say_why_they_wait` has the same faults.
It requires a true status, and service within 10 s of D's return or of a vouch.

**Status was wrong about the remedy.** It said "bring back node:3" of a node that was running, and otherwise named only a salvage. A node that lacks witnesses now says which of them runs on an empty folder, and offers the vouch for a disk that is gone for good.

## Beside a cut link, the wait could be ended

Step 3 fails there, because the node behind the cut hears a third node. That one could pass on marks and records in both directions, and the empty folder would not be needed.
It was not built. A relayed mark can teach a witness that has forgotten what it needs to pass for one that has not, which is where earlier losses came from. And it takes an emptied disk and a cut link together, among nodes with only three witnesses.
That stays a known issue.
