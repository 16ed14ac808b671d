# Backups share extents, and each blob has a key

**The problem.** Each backup copied everything, only to a folder, in the clear, and a restore brought back whatever users had deleted since. Increments make erasure harder: a pack stays as long as any backup needs a part of it.

## What an increment is

| Option | Verdict |
|---|---|
| A chain of changed records, as the design review had it | Not built. A restore must merge the chain, pruning must rewrite it, and dead names stay in its first link. |
| Shipping the log | Not built. Segments mix shards, differ between replicas, and keep what has been deleted. |
| **Every backup writes all records, and refers to earlier extents** | Chosen. A restore reads one manifest, and pruning only deletes files. |

The price is the records. With nothing new, a backup of 6.6 GiB in 130,000 channels took 0.22 s and wrote 7.3 MiB, which is 59 B a channel. The nodes would have had to read all records in either design.

A position means the same message only within one history. So a base must be of the same cluster, epoch and generations, and its last entry must be among the terms that the new summary remembers. Bases are found by hash range, so that both halves of a split shard can find one.
A pack of which the last backup used under half is not shared again. That bounds the waste with no compaction in the archive, since the cluster still has the messages.

Writing the tests showed a hole that was there before: two commands in the same second chose the same folder, and the one that failed removed it. Names now end in a random part.

## One mechanism for checks, encryption and erasure

The review had a hash for each blob, a key for each life, and the operator's key on the files of records. A life's key would encrypt many extents in many backups, so it needs nonces that survive retries.
A random key for each blob needs none, GCM's tag replaces the hash, and only the manifest needs the operator's key. Without that key, the chain still erases: an extent is noise once no block has its key.

It costs 24 B more for each extent than the hash did. That shows only with tiny channels: `dense`'s 2.64M channels, nearly all of one small message, took 115 B each. Blobs use AES-128, because 256 would add 16 B more.
`verify` read, decrypted and decompressed 6.6 GiB in 2.2 s, with 7.6 s of CPU.

## What a restore leaves out

Backups serve two opposite wishes: to undo a mistaken deletion, and never to undo an erasure. And a restore may come when no node is left to ask.

| Option | Verdict |
|---|---|
| Nodes write each death to the archive | Not built. Every node would need the bucket's keys, and an expiry writes nothing. |
| A list of erased names or prefixes in the archive | Not built. It keeps the very names that were to be erased. |
| **A later backup is the list:** a life that it lacks has died | Chosen. It stores nothing, and costs a merge of sorted blocks. |

Leaving out is the default, and `--undelete` is for mistakes. `cluster erase --archive` takes a backup that is marked so that `--undelete` goes by it too. A later backup counts only if it follows from the restored one, through restores too.
It does not count for a shard that was salvaged since, because what a salvage lost may be the reason for the restore. What is deleted after the newest backup does come back, and so `cluster erase` refuses to pass over a cluster's backups silently.

A restore of a prefix founds a copy. Putting channels back into a running cluster would need a command in the log that revives a life, and promise 15 has no rule for a position that returns. That was not built.
