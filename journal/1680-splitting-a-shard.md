# 1680. Splitting a shard

A cluster kept the shards that it was founded with, which capped its size and left a hot shard on one core. [Splits](../docs/operate/splits.md) remove that.

## Decisions

**When does the child begin?**
- *In memory, as the entry is applied,* as in TiKV. It serves soonest. But its log could then be durable before its state, so recovery would have to replay the parent before it could read the child,
  and the table of records would have to be cut in two on the worker's thread.
- *From the next checkpoint.* Chosen. The child starts as any replica does after a restart, and a crash leaves both halves or neither. The upper half waits for one checkpoint.
- *By copying, as a move does.* No new storage, but a large shard would need its size in free room, and minutes.

**How do the halves share positions' keys?** Both go on numbering lives.
- *Interleave the numbers.* Each split would double the stride, and positions would grow with it.
- *Key a life by the space in which it began.* Chosen. It is one comparison for each ancestor, and nothing for a shard that has never split.

**What of a replica that misses the entry?**
- *It joins the child as a new member.* Then the child has two voters of three for a while, and one more fault stops it, although its parent would have survived.
- *It passes its vote to a child without a copy.* Chosen. A note says that it has done so, since an id that began twice could vote twice.

**When does the description list the child?**
- *Afterwards.* Clients would wait for the control group, and a salvage could find a parent whose upper half belongs to nobody.
- *At once, as pending.* Chosen. A client ends that state for itself when the parent tells it where its hashes end.

**Retries.** Both halves get all sessions, and a moved call keeps its number. Filtering outcomes by channel would need the name in each outcome, for a rare event.

## What the tests found

The simulator's splitting seeds kill a node, cut its power or isolate it at each step. With the process tests, they found these before the change landed:

- A sweep or a listing that began before the split gave channels of the upper half afterwards. They now ask the present summary.
- A node's first run waited for a child's membership, which it could learn only by serving.
- A later child that started before a missed earlier one took that one's vote away.
- A parent moved away before it had passed its vote on.
- A node said that it served before it had started its children.
- A salvage could not see a pending child, and a backup of folders missed a child that was only in the log.
