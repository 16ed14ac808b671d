# The check of slices, streams and the ring

This check was made by a model that had written none of them. It was mostly reading, and found no loss, wrong answer or difference between replicas that they cause.

## Seed 22362110 was the judge's mistake

With tiny slices this seed had failed with "shard 3 has a majority, and does not serve", and [3920](3920-a-checkpoint-in-slices.md) had then given lasting faults the production slice.
Later commits shifted its timing again, so it passed with slices of 1, 2, 3 and 1,024. It was therefore run once more on the tree on which it had failed.

| At the failure | |
|---|---|
| Faults | Node 1 is draining and down. Node 3 runs on an empty folder. |
| Shard 1 | It is moving from node 1 to node 4, and its voters are still 1, 2 and 3. Node 2 is a candidate that has applied all 31 of its entries, so it waits for no slice. |
| Node 3 | It waits for a leader of shard 1. |
| Node 4 | Its witnesses are 1, 2 and 3, so it confirms no writes, and shard 3 stops. Status says so, and gives the remedies. |

That is the wait which [3762](3762-which-waits-beside-an-emptied-witness-are-needed.md) proves to be needed, and which promise 11 excepts. The slices only moved the faults into it.
But the judge still counted a joining node towards the majority that an empty node waits for, as [1500](1500-the-check-of-workers-and-erasure.md) had noted. So any shift in timing could fail the seed again.

| Option | Verdict |
|---|---|
| Keep the production slice | It hides the mistake until the next shift, and never crosses slices with promise 11. |
| An allowance for this seed | The seed no longer has the story, and others may. |
| **The judge asks for a majority of the old nodes as well as of the new** | Chosen. It already did so when it decided whether the moving shard itself must serve. |

With that alone changed, the seed passes on the tree on which it had failed. A test gives the judge the same story. It must still demand service if the leaving node is up, or if nothing moves. Lasting faults have tiny slices again.

## Seed 22000001 reads early

With tiny slices this seed fails: a `read` since a time begins too early. It passes with slices of 3 and 1,024. Its faults are those of 32000022000001 in journal 3840, which failed alike before there were slices:
round trips of 796 ms, and one clock 3.9 s ahead. That seed got an allowance. But the guarantees allow only a round trip over such links, so this is now a known issue, and the strict seed is its expected failure.
The likely cause is `EarlyDates`, which widens a read by all of the doubt about the time so that it leaves nothing out. That was not traced.

## What was read

- **Slices.** Only applying an entry changes an unsaved record or the list of them, and a copy is a part of the state that it was made from. It goes with its shard to another worker or to an heir.
  A leader that pauses for a backup in the middle of a copy is still at the same index.
- **Streams.** Every reader of a decoded record folds. Each command that changes topics, sessions, the clock or the generation closes them, and so does the copy for a checkpoint. The backlog's rule has not changed, so old logs replay as before.
- **The ring.** Checkpoints and splits file it first, and nothing outside it can tell a filed outcome from another.
- **Rows** need format 9, which can be finalized only if every node plays the next release. Whoever raises the newest format for another reason turns them on too.
- **The audit's budget** gives a shard of three nodes 17,138 bytes, where it had 17,189. The act still fails unless every burst is refused.
- **The reproductions** get the number of shards that they had before. So those that name none no longer try the default.
