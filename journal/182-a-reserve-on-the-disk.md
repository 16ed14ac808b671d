# A reserve on the disk, and a ration for the calls that go on

## The problem

A nearly full disk refused only sends. A test from outside then created 3,000 empty closed streams and suspended half a million names
that did not exist. Two of three nodes exited on full disks and could not start again, because a start writes too. The 256 MiB that were
meant to stay free were only a number, so any other program could take them as well.

That is three faults: calls that create records were accepted, calls that create nothing still fill the log, and a write that met a full
disk stopped the node.

## Refusing calls that create records

Whether an attach creates a record is known only when it is applied, because the record may have to be loaded first.

| Option | What is wrong with it, or why it was chosen |
|---|---|
| The leader refuses every attach and suspension | Consumers could not attach to read the backlog, which is how room is made. |
| The leader loads the record before it logs the call | That is a second path for every such call, and it must keep the call's place in its session's order. |
| Each replica looks at its own disk when it applies the call | The replicas would differ. |
| **The leader logs that a disk is full, and applying refuses** | It costs one command and one flag in the summary. The refused call still takes room in the log. |

## Calls that only take room in the log

A delete of a name that does not exist must be logged, since deletes must go on. Its room comes back after a checkpoint, once the log has moved
on to another segment. So a nearly full node tells the leaders of its shards how much they may log in each heartbeat. The amount is a share of its
headroom, so a flood slows down as the room shrinks, and a small fixed amount is always allowed. No connection may use more than it leaves for
the others, so that an operator's delete gets through.

The first share was a sixteenth of the headroom in each heartbeat. That was a wrong guess: it allows nearly half of the headroom in a second, and
room takes longer than that to come back. These figures come from one run each of three nodes with disks of 600 MiB, on a heavily loaded machine.
Six clients suspended unused names after `DISK_FULL`, and the disks were read every 5 s.

| Share in each heartbeat | Most that a disk grew by | The reserve |
|---|---|---|
| 1/16 | 72 MiB | Readings fell by more than 100 MiB at a time, which suggests that it was released |
| **1/256** | 36 MiB, of which up to 32 are the log's current segment | Stayed |

By arithmetic, 1/256 still allows a node with 100 MiB of headroom about 25,000 commits a second.

## The reserve

| Option | What is wrong with it, or why it was chosen |
|---|---|
| Release the reserve as soon as the disk is nearly full | Whatever is filling the disk would take it at once. |
| Let only the operator remove it, like CockroachDB's ballast file | The node is down until somebody acts. |
| **Release it when a write meets a full disk, and repeat the write** | Every write that can meet a full disk must be safe to repeat. |

The file has allocated blocks and no length, so a backup does not copy it. A write of the log is repeated at the same offset. An ingestion into the
index is repeated after its unfinished table has been removed. A failed sync is never repeated, because the kernel may have dropped the pages.

If the reserve is taken too, writes wait for room. To the other nodes that looks like a disk that hangs, which they already do without.

## What is left

Only Linux has the reserve, and a file system that copies on write may not honour it. A node that has lost its reserve to another program, and
is then restarted on a disk with no room at all, does not serve until something is freed.
