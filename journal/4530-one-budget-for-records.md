# One budget for the memory of records

**The problem.** Independent tests put every node into a crash loop in three ways ([4531](4531-small-calls-put-nodes-into-a-crash-loop.md)), and took a node past its memory with holds ([4532](4532-holds-outgrew-a-small-node.md)).
Each limit counted a stand-in: the log's bytes, or a number of holds. [The manual](../docs/internals/memory.md) has the design that came of it.

**Options.** Only the last was built, so the others have no numbers.

| Option | Why not |
|---|---|
| Count real bytes at intake | A record's size is known only after its lookup, which runs beside the sync. To look first would add a disk read to every cold send. It would not help a log that is there already. |
| Write a checkpoint in several batches | It ends the unread keys' share, but not that of large records, and gives up the one atomic ingestion. |
| One shared counter that every charge adds to | Workers would contend on the main path, and every way in which a replica ends would have to give its part back. |
| **Measure at each tick, give workers credit, and wait where entries are applied** | Chosen. The main path compares two numbers for each entry. |

**What had to be added to make waiting safe.**

- *Half-loaded entries deadlock.* If every shard has half of an entry's records when the tables fill, none can go on. So one shard for each worker may load one entry beyond the bound.
- *Low shards took all.* A tick touches shards in the order of their ids, so credit is given in turns once it has run out.
- *A backlog looked stuck.* A checkpoint writes a stuck replica's entries again. A replay of fifty checkpoints would have done that fifty times, so a replica that memory holds back is not stuck.
- *Handles pin records on every replica,* so a record of over 2 KiB gets none.

**What failed.**

- The first count of lookups by subject pinned their slots in a queue. Reading it again showed that one name which is never loaded would keep all later records in memory. They are no longer pinned.
- 4 to 64 KiB of memory in the drawn seeds kept the tables full for good, and starved pools, whose lookups belong to no entry or query. Each worker now has one job in a tick for those.
- With that little memory, a loan's commit that rode with a suspension was rationed too. A holder's calls no longer are.
- A first estimate was to triple `unsaved_bytes`. That has 384 bytes of allowance for each decoded record, and would have kept 100,000 streams on a node of 2 GiB waiting for checkpoints.
- Giving handles only to loaded records, and a needless question to the driver, each changed the course of unrelated seeds. In one such course a stall of 700 ms met a heartbeat so that a write went unwitnessed for just 900 ms, and the leader handed over.
  `a_stall_of_the_followers_or_of_the_whole_machine_causes_no_election` has no slack at that span, so another change may show this again.

**Costs.** Debug builds with and without the change ran alternately for 12 s each, with nodes on four cores and data in memory. The machine's load was 46 to 70, so only a large cost could have shown. No send failed.

| Scenario | | Broker CPU for a message, in µs | p99, in ms |
|---|---|---|---|
| `tokens` at 160,000 a second | Before | 12.1; 13.5; 10.1 | 47; 33; 84 |
| | After | 12.5; 11.3; 11.7 | 71; 81; 70 |
| `dense` at 6,000 a second | Before | 175; 173; 166 | 17; 15; 16 |
| | After | 162; 174; 155 | 20; 16; 15 |

**Left open.** A restore and a salvage load a stopped node's whole log at once. A loan is charged, but never ended for its record's size. A holder pays for a record that a sender has made large.
