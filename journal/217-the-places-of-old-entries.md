# The places of old entries

## The problem

A node that had been away for six minutes copied every shard again. A node remembered the places of two million entries, and forgot older ones although
their bytes were still in its segments. With the default history of an hour, the disk has them for far longer than that.

## The options

These figures are arithmetic, for a node that writes 20,000 entries a second while a member is away for an hour.

| Option | What is wrong with it, or why it was chosen |
|---|---|
| Remember all places | That is 72 million of 32 bytes, or 2.3 GB. |
| Compress them in memory | About 5 bytes each still come to 360 MB, and they have no bound. |
| Scan the segments for a shard's entries | All shards share the segments, so a leader of 20 shards reads what was missed 20 times. |
| Store the places in the index | It needs another kind of key, with its own rule for garbage, and puts work on checkpoints. |
| **Write them to the log in blocks, and remember where each block is** | It adds about 5 bytes for each entry to the log, only while a member is far behind. The hour takes 18,000 blocks, or 1 MB of memory. |

A block is written as an entry of a space that no replica has. So it gets a checksum, the existing job reads it back, recovery ignores it, and it goes with its segment. The store did not change.
A block's entries share one term, so Raft can ask for any entry's term without a read.

Followers archive too, since any of them may be the leader when the member returns. The archive also replaces the eightfold memory that a leader allowed itself during a transfer.

## What is left

The list of blocks is only in memory, so after a leader's restart a member that is far behind still needs a transfer. Nothing keeps a segment for an absent member: if its messages have been read and have aged, it goes, and
the transfer [must fit](216-catching-up-in-the-room-that-there-is.md).
