# Witnesses must know of their relief

**The problem.** [Witnesses change](084-witnesses-that-change.md) once the old and the new have recorded a mark from after the node's
disk took the description. The argument was that any older disk is behind what the old ones know. An empty disk is not: it is given a
description by any node, and begins above whatever it is told. If that description was from before the change, and the old witnesses had
not heard of it either, the node wrote with them alone, for as long as that lasted. A copy from that time then passed with the new ones.

**How we knew.** From reading the code, and now from the script in `crates/sim/tests/simulation/witnesses.rs`. Without the fix it
stops at "a node confirms writes that its witnesses lag behind".

**A wrong guess.** We had blamed the control group's leader, for ending a change on a report from the node's previous process. The script
needs no such thing: there the change is over before the disk is wiped.

| Option | Why not, or why |
|---|---|
| The leader believes only a report from the process that is running | The wipe can come just after it has. |
| An empty disk gets its description from the control group | A node could not be rebuilt while that is down. |
| A mark carries the version of the node's description | Marks are in every batch of the log and in every packet. |
| **A change ends only when half of each set have the description on their disks** | One more number in a beat. |

A starting node already ignores the answer of a witness that has a newer description, until it has that one too. It must hear from so many
that one of them is among the half that know. So no process that starts after the report can go by the old witnesses alone, whatever its disk.

The price is that a change waits for one more sync and beat on the witnesses, and for ever if descriptions don't reach half of them.
