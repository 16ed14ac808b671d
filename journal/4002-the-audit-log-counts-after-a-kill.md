# 4002. The audit log counts after a kill

**Problem.** A kill took the waiting lines uncounted. [3981](3981-the-audit-log-marks-its-gaps.md) rejected every counter, because a write to a disk's file can stall a worker.

| Option | |
|---|---|
| Answer a call only once its line is with the kernel | A stalled reader of the log would then stop administration, which a test forbids. Not built. |
| **Four counters in a file in `/dev/shm`** | Chosen. That is memory, so one `pwrite` of 32 bytes cannot wait for a disk, and needs no mapping. |

A call is added when it is reported, and taken off when a line that names or counts it has been written. So the repeats of polls and the counts of dropped lines are covered too, which a kill also took.
What a run inherits stays in the counters until its own line is written, so a second kill loses nothing. A kill between a write and its subtraction counts that line's calls as well.
Repeats have a counter of their own, which raises no alert, since nearly every kill takes some.

The expected failure could not have passed as it was. It stopped the second process before that had started, since a client that has been ready once says so at once. It now waits for the node.

**Limits.** A reboot, a new Docker container and a system without `/dev/shm` have only the missing `ended` line, as before. A node that is killed and never returns leaves a file of 32 bytes.

## A gateway's name stays open

A gateway reaches other nodes' leaders over the network, so its connection does not give it away. It could show a secret that its node has told the leader in a heartbeat.
But a node's certificate is all that a heartbeat needs, so its holder could tell a secret of its own. That takes an identity for each node, which certificates do not carry.
