# Cold history

## The problem

By arithmetic, 90 days of Tidewell's peak take 18 TB on each of 40 nodes, and every move or rebuild copies its share of that. Nearly all of it has been read, and is seldom read again.
The aim was the design with the least mechanism that can never lose a message. None of the options below that lost was built, so their numbers are arithmetic.

## Where the references lie

| Option | For | Against |
|---|---|---|
| **In the record's boxed extras** | Transfers, splits, backups, expiry and erasure already handle records. `Record` does not grow, and a channel without extents pays nothing. | A checkpoint writes the record whole, so it needs a limit: 1,024 extents, or 40 KiB. |
| Keys of their own in the index | No limit | A new kind of replicated key in every one of those five places. Deaths write nothing, so each key would need its record to be judged. |
| Merging a channel's extents | A short list, and always one request | A GET for each channel in each move, and live data that changes packs. See pruning. |

A trickle would use up 1,024 extents with a few bytes each, so the least size of a move rises by 1 KiB with each extent after the 16th.

## A key for each extent, not for each life

The plan was a key for each life. That can't erase what leaves the history while the channel lives on, which is the usual death under `history = 90d`. A key for each extent costs 16 bytes,
and is the blob format that backups already had, with a nonce of zeros.

A stored record keeps dead extents until something writes it, and nothing may. So compaction drops them, as do transfers and backups. Extents end where stamps do, and so die whole.
A change of `history` can cut one in two, and the next pass then copies the rest under a new key.

## Who deletes packs

| Option | Verdict |
|---|---|
| Leaders count references | Deaths write nothing, so there is nothing to count. After a split, two leaders on different nodes would have to agree. |
| Leaders sample, rewrite half-dead packs, and delete after a grace period | Safety would rest on clocks, and on knowing every backup's retention. |
| **A command marks and sweeps, from a backup's cut** | About 100 lines, and nodes need no right to delete. It needs a timer, as backups do. |

The one race is a pack that has been uploaded and not logged. Its name has the shard, the term and a number that rises, and the leader logs `Packed` after the last extent. So the shard's own state says whether a pack can still
be named, with no clock. Packs are not compacted: live data stays where it is, and a stale replica can miss only what has died or been cut in two. The price is the room of dead extents beside living ones.

## Backups

| Option | Verdict |
|---|---|
| A backup refers to the bucket | Cheap. But a prune must then know every archive and every drill's copy, and one that is forgotten loses data. A lost bucket also takes all backups with it. |
| A backup has the messages, and a restore puts them on the disks | They don't fit. |
| **A backup copies each pack once, and a restore copies it under the new cluster's id** | Nothing is shared, so no rule is needed. It costs a second copy, and a restore as long as copying the history. |

A pack's name ends in its CRC. That checks each copy without keys, and keeps a lone disk that was rolled back, and repeats a term, from overwriting a pack.

## Finding what is due

A queue of quiet channels would cost memory for each channel, and be lost at each failover. The job scans the last checkpoint instead, on its own thread and through the reader that backups use.
The worker sees only the result. A scan of 77M records takes a node 26 minutes at the chosen pace.

## Wrong guesses

- I dropped dead extents while encoding, to stay off the path of a call. 29 of the first 660 seeds failed the table's assertion that a record survives its encoding. They are now dropped where a record is written.
- I first logged every extent of a finished pack, and let the replicas refuse the stale ones. Reading the erasure promise again showed that a slow upload then writes a deleted channel's name and key to the logs after
  `cluster erase` has ended. The leader now loads each record first.
- A pass that began before the last pack was checkpointed would have packed the same messages again. A shard now waits for that checkpoint, which also paces it.
- A read that is planned for the disk can find its messages reclaimed, which used to prove damage. The store now looks at the record again and sends the read to the bucket.
- SeaweedFS takes 10 s over the first write to a new bucket, so the 8 s that a read gets was too little for trying one.

## Figures

**Neither the cost to live traffic nor the time of a replay has been measured on a quiet machine.** `scripts/cold-speed` does both. It has run only with a development build on three crowded cores,
against SeaweedFS on loopback, so these are counts and not speeds:

| Run | Messages sent | Moved by its end | Result |
|---|---|---|---|
| `tokens` at scale 0.005, `cold_after` 2 s | 175,804 | 101,947 | No violation, and no failure of the bucket |
| `dense` at scale 0.02, `cold_after` 1 s | 70,615 | 46,751 | The same |
| `replay`: 20 conversations of 77 KB to 10 MB | 160,750 | All | Each read the same from the bucket as from the disk |

Without a bucket, `Record` has its old size. A record that has extras takes 8 bytes more while it is decoded, writing a record takes one more branch, and a node has one more thread, which sleeps.

1,510 seeds from 16 families passed with a bucket. They moved 142,672 messages, had 21,912 reads there and 2,823 failures, and pruned 6,987 packs. None of them has small disks, lasting faults or a salvage.
