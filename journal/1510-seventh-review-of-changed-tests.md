# The seventh review of changed tests, and a reading of the faster data path

A reviewer who wrote none of it read the work since `627e569c`.

## One change from the documents alone

The architecture's table led straight to the shard stories. A new one, on which commits outlast a failover, passed at its first run.
Nothing said how to run only those, and the filter `stories` also runs placement's `histories`. `CONTRIBUTING.md` now has the command.

## Zeros that pass for a tear

[1450](1450-one-sync-for-each-batch.md) relies on an unsynced receipt, which [300](300-damage-to-the-last-batch.md) had rejected because a power cut takes it. So one zeroed sector can again drop an acknowledged batch.

**The contract holds, but only by its exception for rollbacks.** The disk is then one that a crash during that batch could have left, and only that batch is lost. It is still a loss that format 5 did not have.

| Option | Verdict |
|---|---|
| Take such a tear for damage | An ordinary power cut could then condemn all three disks. |
| Sync the receipt where the file held zeros | It is exact, and costs nothing in recycled files. In new ones a busy log would sync twice for each batch. Not measured, so not built. |
| **List it, and test its limits** | Chosen at first. The second option has [replaced it](1450-one-sync-for-each-batch.md#afterwards-new-files-pay-again). |

| Test | Had become | Is now |
|---|---|---|
| The store's harms after a power cut | Replaced by one that allows zeros | Back, as an expected failure |
| That replacement | It allowed the loss of any batch of one sector. | Only if the batch before had outrun the filler |
| The simulator's zeroed sector | After a power cut it could pass for a tear anywhere, and was then withheld. | It may do so only in the last batch. It is injected whenever a rollback would be, and must be found out. |
| Zeros that undo more than a second | Not tested | A script cuts all three nodes' power, and requires that no message is lost. |

The documents lacked three cases: a whole batch behind one that outran the filler, and a recycled file's erased sectors and those beyond its old end.

## An outage during an exchange of voters

Seed 1599 had been made to pass by waiting for exchanges to end. In it a shard moves from node 4 to node 1 while node 5 is rebuilt, so its voters go from 4, 6, 1 to 6, 1, 5. Nodes 1 and 4 then fail.
Raft cannot serve without a majority of the old voters, and could not have just before the exchange. The judge already excused that, but took the old voters from the description, which had others.

The wait kept every outage away from every exchange. It has gone, and the judge now asks the replicas who the old voters are.
Promise 11 does not name this exception, since both survivors have caught up. So it is a known issue, with a script of its own.

The other changed tests are as strict as before, with three small exceptions that their changes need. A last attempt's wait is checked to 250 ms instead of exactly, a source install of the Python client may use Rust,
and the disk in `log_only` is sized by a few more messages. Four mutants that had been rewritten by hand, and the new one of 1420, were planted together, and each one's test failed.

## The reading

**Fixed.** With `RUNNEL_TOPIC` set, `channel list` shows one topic, but `channel purge --force` deleted unread messages in all. Obeying the variable could instead leave an erased user's data behind. So it is now refused without `--topic`.

| Part | What was suspected | Why it holds |
|---|---|---|
| Transfers | The scan misses a message, or ticks one that is not sent | A tick and its place in the inbox share a lock, the inbox is emptied first, and all without a tick is found by position. |
| Read-ahead | A recycled file gives another message of the same channel | The segment is looked up again after the read. |
| Merged commits | Closing, dropping, detaching or a failover loses one | Each detach and reattach sends it first, and closing waits for it. |
| The client bridge | A revoked copy is taken, or a hold's id is reused too early | Whatever can revoke or free is exchanged at once. |
| Decoded records, runs | Replicas differ, or a decoded slot is evicted | Each entry changes a copy, and the slot is pinned. |
| Voided offsets | A later generation's offsets are refused too | Its lives and its number are above the limit. |
| The index's sweep | A partial merge drops a tombstone, or reorders levels | Only a merge into the last level drops them, and no level moves past an occupied one. |

Those were read, not run under new faults. The reading missed a stale failure reason in a decoded record, which the check under load then found.
