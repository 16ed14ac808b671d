# Repeated pulls still choked a narrow link

**Found by** an independent test of the fix in [2002](2002-transfers-choked-a-narrow-link.md), as `transfers-still-choke-a-narrow-link`.

**Cause.** A repeated pull had two jobs: to replace a lost chunk, and to keep the export alive. Timers cannot tell a lost chunk from a late one. So pulls were either repeated into a full queue, or held back until the sender had forgotten them.

**Invariant.** A chunk is sent again only once it is known to be lost.

**Fix.** A waiting replica sends reminders. Each goes through the same job as a pull, and gets a receipt without data, which follows the chunk on its link. A receipt that comes first proves the loss. The estimate of a chunk's time has gone.
A transfer that has timed out waits twice as long the next time, up to 80 s, since one chunk can outlast the 10 s.

| Link | Shards | The link needs | Before | Now |
|---|---|---|---|---|
| 8 Mbit/s | 200 | 134 s | Half end in 300 s | 186 s |
| 4 Mbit/s | 60 | 134 s | 5 end in 300 s | 170 s |
| 1 Mbit/s | 30 | 134 s | Not run | 285 s |

Each is one run, looked at every 15 s.

**What failed.** At first the patience grew only while the leader still asked for the transfer. Its heartbeats wait behind the chunks, so at 1 Mbit/s half of the shards never came.
I did not build a window on transfers: slow disks would shrink it too, and a large rebuild would then read its senders' logs more often.

**Cost.** A lost chunk is replaced one round trip later. The protocol between nodes has one more field.

**Test.** `many_transfers_over_one_narrow_link_all_end` now has a link seven times slower, and allows no pull beyond the lost one.

An independent test found no fault with resets, kills, pauses and slow disks. It saw that an idle cluster sends a node about 8 kbit/s for each shard, so with 256 shards a link of 2 Mbit/s has nothing left for a rebuild.
