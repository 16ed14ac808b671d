# 5270. Four costs of the store, looked at again

None of these loses a message or gives a wrong answer. No code was changed for them.

## One flipped bit takes up to 1,024 messages

That is on one replica, until they are repaired from another ([4300](4300-packed-answers.md)). These are the sizes of smaller blocks, for 8,192 chunks of 82 B with one word of four licences each. They come from Python's zstd at level 3, with 65 B for a block's head, and not from the store.

| Messages in a block | Bytes for each | Messages in a page of 4 KiB |
|---|---|---|
| No block | About 120, by 4300 | 34 |
| 4 | 44 | 93 |
| 16 | 16 | 261 |
| 64 | 7.4 | 555 |
| 256 | 4.6 | 882 |
| 800, which fills 64 KiB | 3.8 | 1,071 |

A bound of 64 would double the bytes, and one of 16 quadruple them. It would also buy little: a device corrects single bits itself, and what it can't correct costs a whole page, which has hundreds of packed messages at any bound.

A single flip could be found from the block's CRC-32, and mended. But other damage to a block of 4 KiB would pass for such a flip once in 130,000 times, and a wrong message could then be delivered.

## A short disk that catches up makes sends get `DISK_FULL`

[4387](4387-a-new-copy-was-discarded.md) left two things. Free room no longer falls to the threshold between checkpoints, since [4508](4508-a-quiet-log-outgrew-its-work.md).
The other needs a node that is down while a second has no room for its copy. A send must be synced on two replicas, and that one has nowhere to keep it. So it is refused or waits, and the refusal is the quicker answer.

## A rotten sector and a torn batch cost a transfer

Recovery knows a recycled sector's old contents only by the hash from when it was written ([3882](3882-hashes-are-kept-when-written.md)). A sector that matches neither that nor the new batch may be a rotten old one in a torn batch, or a damaged new one in a confirmed batch.
The disk's bytes are the same in both cases, so it must assume the second. Only reading each file back before its reuse would tell them apart. 3882 has that cost: once the files have left the cache, it takes as much of the device as the log does, and not recycling tripled a batch's median.

## An earlier release's packs keep new groups out

A damaged pack of format 6 or 7 may be copied back, and its one key would then open what a new group has let die ([3712](3712-single-keys-by-topic.md)). So its topics either get no new group or break promise 14.
While the bucket takes no uploads, that holds for all topics, though only those with such packs need it. A pass that only lists could narrow that. It has not been tried, since it ends with the bucket's outage and can't recur once those packs are rewritten.
