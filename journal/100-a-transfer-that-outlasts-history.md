# A transfer that outlasts `history`

**The problem.** A new replica gets a checkpoint, and then the entries after it. But a segment is reclaimed once its messages have been read and are older than
`history`, whoever still needs its entries. A shard that takes longer to transfer than that must then be transferred again, for ever. A short `history` makes
shards small, which hid it; a backlog of unread messages makes them large all the same. The rebuilding of a lost disk takes the same way.

We saw this in the code, and wrote `move-backlog` to show it: 300 MiB unread, `history` 2 s, 8 MiB/s. The shard arrived after 37 s and again after 77 s, and the
node that was to be removed was never emptied.

| Option | |
|---|---|
| Hold back the checkpoint's `replay_from` | No new interface, but a restart would replay all of it. Not built. |
| Keep the log for any member that lags | One whose disk hangs would fill its leaders' disks. Not built. |
| Keep it while the export is remembered, 30 to 60 s after its last chunk | It needs nothing from the broker. But the simulator, which requires expired data to be gone in 60 s, failed two seeds. |
| **The same, but only while the leader says that somebody is behind** | Each checkpoint names the spaces that nobody is catching up from. |

With the last, the shard arrives once. The price is disk: with a short `history`, whatever the sending node writes during the transfer. That is given up well before
the disk is nearly full, since a move that fails is better than a send that is refused.

**What is left.** The receiver has 30 to 60 s after the last chunk to catch up before the log is let go, and a new leader has kept nothing for the old one's transfer. Either
costs a further transfer. So does a shard that writes more entries meanwhile than its leader remembers, which is 16M shared among a node's replicas.
