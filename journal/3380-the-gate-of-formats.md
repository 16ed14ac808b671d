# The gate of formats

## Problem

Every upgrade stopped the whole cluster. A node stamped its folder as it opened it, and a leader logged new kinds of entries at once, so no node could be put back.
The next formats are for speed, and they must not need another full stop.

## Options

None of these was measured, since the gate is on no message's path. It adds about 5 bytes to a heartbeat.

| Option | What goes wrong |
|---|---|
| One step: the operator's call raises the active format | Descriptions spread by gossip, and entries by Raft. A follower can store a new entry before it has the description, be put back, and misread the entry. A node that is put back between the leader's check and the commit does the same. |
| Each link agrees on a format, and a node stamps its folder before it heeds a newer peer | Links outlast the moment of finalizing, so the stamp must travel in band, and the engine must wait for a file between two frames. |
| The description in the log serves as the stamp | An old release would refuse the folder only halfway through its log, after it has opened the index. |
| **Two steps: require, and then activate** | It takes one more change of the description, and about two seconds. |

## Choice

The call raises `required_format`. Each node stamps its `identity`, on the thread that already rewrites that file, and reports the stamp in its heartbeats.
The controller raises `active_format` when every member serves with the stamp. A node that was put back in between never reports one, so it holds up the upgrade and harms nothing.

A lost or rolled-back disk has no stamp. An empty one is refused by the description in the greeting, before it is admitted. An old one must hear from its witnesses before it serves,
and drops every frame once a heartbeat shows a stamp that it can't read. A salvage may go on from a description that lacks the call, so the controller also raises the requirement to the highest stamp.

One number gates entries, records and the stamp. The protocol between nodes keeps its own range, which only says whether two nodes can talk.

## What is not shown yet

Format 8 is the first behind the gate, so no two real builds differ in it. The simulator and the tests of processes run one build that claims either of two formats.
They judge the gate, and no format. The first new format must bring the test of two builds, and must seal backups with the cluster's active format. Today they get the program's newest, which is the same.
