# Migrating format 2

**The problem.** `4c8de10f` refuses folders of format 2, which builds from `04d0cee` to `b01cabf` wrote. Stored data must open in every later release.
Between the two formats the batch header, the stamps and producers of a record, the census and the layout of a summary had changed. Messages, keys, notes and commands had only been extended.

## Options

| Option | For | Against |
|---|---|---|
| A tool that links the store of `b01cabf` and today's, as a prototype of 75 lines did | The old code reads its own bytes. | It needs the git history and Rust on the operator's machine, and two packages of one name in one lock file. It would not have read the sessions of `04d0cee`, which carry the same format number and other bytes. |
| Convert all of a cluster's folders into a backup, and restore that | No Raft state to translate | All folders must be on one machine, and the cluster gets a new identity. |
| **A reader of format 2 inside the store, for one node's folder** | It is one command of the shipped program, and needs only what really differs: about 600 lines. | Those lines stay for as long as the format is supported. |
| Replay calls beyond the checkpoint with today's rules | No step for the operator | The rules have changed. A send that was acknowledged could be refused by the replay, and replicas with different checkpoints would diverge. |

Only the third was built. The others were rejected by reading.

## What the tool does that the prototype did not

- **It drops the sessions.** No client of protocol 1 can connect anyway. That was the only stored thing in which `04d0cee` and `b01cabf` disagree, so one reader serves both.
- **It measures the stamps.** The prototype wrote sizes of 0, so `max_unread_bytes` in a topic without groups would have counted nothing. Each channel is read twice, since it may not fit in memory.
- **It drops the entries before each checkpoint.** A leader would otherwise send them to a follower that is behind, which would apply old calls by new rules. Such a follower now gets a transfer.
- **It sets `topics_version`** to the description's version. With 0, a shard that had missed the last change of topics would never have asked for it.

## How it is tested

`scripts/record-folders` filled a cluster of three with each of the three builds, and recorded that build's answers to `read` and `inspect`. It waits until segments have been reclaimed, so that most messages are
found through moved entries. The tests in `stored.rs` compare every answer, rebuild two nodes from the third, and compare again. The folders of format 5 were killed with calls beyond their checkpoints.

A single node of `b01cabf` with 238,000 messages of 700 B, in channels of very different lengths, took 6.3 s to migrate in a test build on a busy machine. Both builds then read the same bytes.

A wrong guess: `Folder::save_identity` was meant to keep the oldest format for rolling upgrades. It would have undone a newer stamp at the next change of members. A folder is now stamped when it is opened.
