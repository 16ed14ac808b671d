# An offset names the generation in which it was given out

**The problem.** A restore or a salvage takes a channel back, and its next messages get positions that lost ones had. In `old-offsets-pass-after-a-restore`, a browser at message 5 came back to a channel that had been restored to 2
and had got 5 new ones. It got 200, and skipped three. After a restore of stopped folders, a displaced holder's commit succeeded too. A new cluster id does not help, since a browser has none.

Fencing tokens were easy: a restore now begins a generation, as a salvage did. Offsets needed a design.

| Option | Result |
|---|---|
| Give restored channels a new life | No format changes, and even native positions are fenced. But every old offset fails, positions that are stored inside messages point nowhere, and a salvage would have to rewrite the index. |
| Leave a hole in `seq` | `seq` has no holes, and nobody knows how large it must be. |
| Put the message's own generation into its offset, like a Raft term | Exact, but an append's remembered outcome has no room for it, and every answer would need a list of boundaries. |
| Put the shard's present generation into offsets, and note in a record its first message of each later generation | One number in each answer. **By itself it is wrong:** restore an early backup, read, and then restore a later one. The second cluster has no boundary below the reader's position, and accepts it. |
| **The same, and the summary lists the generations that it descends from** | Chosen. An offset from any other generation is refused. |

A life that began in the present generation needs none of this, since its number says so. Its offsets stay bare positions, so those of the last release keep working, and a send costs one more comparison.

**Format 5's entries must mean the same.** Had a record noted a boundary whenever its shard had been salvaged, then after an upgrade a replica that replays an entry would note one, and a replica with a later checkpoint would not.
So a new command, which precedes each session's `Open`, turns the noting on. A generation ends all sessions, so no message comes before it.

**What I missed at first.** I took every message that the restored state has for one that readers had seen. But a backup and a salvage both apply entries that may never have been committed, and the old cluster may have given those positions to other
messages. That takes no second disaster: kill the nodes under load, back up, and start them again. A case with a deposed leader showed the silent skip after a salvage.

- A backup applies what a majority does not have in a generation of its own.
- A salvage cannot do that, since the entries are already in the log, and followers must apply them alike. Rewriting them after the salvage's entry would refuse pipelined sends whose sessions have ended. Doubting the last seconds by time
  would refuse every live reader. So the salvage appends commands that move those messages into its generation.

Both refuse some readers who could have gone on: those that had read the last entry of a lone copy.

**What is left.** A bare position, which an application keeps for itself, has no generation. And a shard that a salvage only doubts keeps its replicas and elects a leader as usual, so its uncommitted entries are not moved.

**That does skip messages,** and one rolled-back disk is enough. A leader logs a message and dies. Its two followers give that position to another, which is read. One of them is then lost, and the other rolled back. The old leader has the longer log,
wins the first election, and commits its message in the old generation. The reader gets 200 and never sees it. `a_doubted_shard_does_not_pass_an_uncommitted_message_off_as_the_one_that_was_read` shows it with five processes, as an expected failure.

| Option | Why it was not built |
|---|---|
| Each replica appends `Redate` when it raises its term, as a salvage's source does | Several replicas would write different entries in one term, with no leader. |
| The first leader appends `Redate` after its first entry | That first entry begins the generation, and may be committed alone. If the leader dies then, its successor cannot tell which entries had been in doubt. The two would have to be one entry, which changes the path of every election. |
| Salvage a doubted shard from one copy | After a loss of power all survivors wait, so this would delete sound copies of every shard. |

The second is the one to build. It seemed neither small nor plainly safe, so this was a known issue until [1420](1420-a-doubted-shard-s-first-entry.md).
