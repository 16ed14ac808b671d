# Rows are on

Format 9 is now the newest. [Entry 3822](3822-rows.md) listed what had to come first, and this entry has what each item turned out to be.

## The script on sorting

With rows, a node sorted 4 segments where the script expects 8. Its counters showed that it had reclaimed 11, so 7 were emptied as sparse before sorting came to them.
Each `Unbind` was due after `commit_delay`, so on a lightly loaded shard it made an entry, a sync and a padded batch of its own, up to four times a second. The script's segments are just half full, and that tipped them.

| Option | Verdict |
|---|---|
| Count the reclaimed segments in the script too | They are sorted as well, but it would hide a real cost: syncs that carry nothing. |
| **An `Unbind` is due after its period of 250 ms** | Chosen. Nothing waits for it, and a stream's next send takes it along. That node then sorts 12, 8 and 12 in the three seeds. |

## Only finalize raises a format

| Who wrote the program's newest format | What that would have done | Now |
|---|---|---|
| The seal of manifests, plans, erasures and salvages | One backup by the new program would have shut the old one out of the archive, and so closed the way back. | The cluster's stamp |
| A restore | A rehearsal with the new program would have left a plan of format 9 in that archive. | The backup's format |
| `cluster init` | Old founders would have been handed a cluster that they refuse. | The lowest that a founder states in its greeting |

The seal takes the stamp and not the active format. They differ only for the seconds of a finalize, when the operator has given up the way back already.

## A leader set its healthy disk aside

Rows had run in 168 chosen seeds. Once every seed had them, seed 47000071 failed: `Location ... lies beyond the end of 0000000012.log`.
Measuring used to read only the index, but [it reads nameless messages](3880-nameless-messages-in-the-store.md#sizes). Two followers can commit a message that the leader has not synced, and a trim then measured it at once.
The store took that for damage, and the node rebuilt itself. No answer was wrong, but a copy was lost for a while without any fault.

Reads had a rule for this, in a helper that the two callers of `Measure` did not use. The rule is now in `Jobs::push`, where no caller can pass it by.

## What else moved

Every seed takes another course with rows. Seed 22000001 no longer read early, and 6000022000001 did in its place. A seed that is pinned for its story proves less after each such change, so the fix above has a unit test and a mutant.

`tests/processes/rows.rs` crosses rows on real nodes with erasure while a handle is bound, a split, a transfer, repair, both kinds of backup, a salvage, a bucket, rights, a quota of stored bytes and losses of power.
It found nothing more. Each test sends until the nodes' counter shows that a whole burst and an append were logged as rows.
