# New sessions took the last room

[582](582-sessions-took-the-last-room.md) has the fix.

This is what an attack on [345](345-room-is-counted-when-it-is-promised.md) found. Its rule is that a node can always apply a delete and get the room back.

**How it shows.** In `sessions-take-the-last-room`, the disks have no headroom, and one token connects under ever new client ids. In two or three minutes the disks
are at zero. No shard commits after that, so no delete helps. Nothing that was acknowledged is known to be lost.

**The likely cause.** An operator needs a session in order to delete, so each shard admits about 70 new ones a second even without headroom. A session is
stored for ten minutes, and its budget is 1 GiB of memory, which has nothing to do with the room on the disk.

**What to try.** Without headroom, admit only a few sessions for each subject, as `Budget` already does when it is short of memory. A cluster without tokens has
only one subject, so it would also have to forget absent sessions early.

Two smaller faults are fixed: [511](511-readers-kept-a-delete-out.md) and [512](512-reads-over-http-without-headroom.md).

## What held

With 20 MiB left on each disk, 40 s of mixed floods of deletes, reads and sessions, and then a restart of all nodes, the deletes gave the room back.
[A busy host](510-a-busy-host-kept-disks-full.md) delayed that, which is fixed.
