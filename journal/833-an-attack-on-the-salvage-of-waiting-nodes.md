# An attack on the salvage of waiting nodes

This tested the fixes of journal 870 to 873 with nodes as processes, at commit 561a22d1. The first two finds were also tried at d9819937, just before those fixes.

| Find | Cause | At d9819937 |
|---|---|---|
| Five nodes lost power, and two stayed off. All ten shards were salvaged, also those with three copies left. One message had a flipped bit on the chosen disk, and was `DAMAGED` for good, since the two sound copies had been deleted. This showed twice in two runs, and once with three nodes of which one stayed off. Without the flip nothing was lost. | All survivors of a loss of power wait, so since [870](870-a-salvage-trusted-a-waiting-node.md) no shard has a majority. | Four shards were salvaged, or none with three nodes. Nothing was lost. |
| Of three nodes one was lost, and one was started from a snapshot while cut off from the third. Idle shards went on from the snapshot, and the third node deleted its copies. The snapshot was then proved old, and a second salvage began those shards empty. Three runs lost 37, 58 and 58 of 60 messages. Without the rollback nothing was lost. | Between equal copies the highest node id wins, even if that node is waiting and the other is not. | The first salvage was refused. Nothing was lost. |
| A disk from when its node was alone stopped as removed, and was started again while the others paused for 5 s. In both runs it gave a stale read and acknowledged a send. | [872](872-a-removed-lone-disk-served.md) notes nothing in the folder. | Not tried |

## What held

- `audit/run --act salvage --nodes 5` kept every promise over 188,947 sends, and caught all 67 planted violations.
- `salvage-vouches-for-an-old-disk`, `salvage-leaves-a-survivor-waiting`, `salvage-keeps-a-lost-witness`, `old-lone-disk-hears-and-serves` and `successor-is-marked-replaced` passed once each.
  `replaced-machine-starts-alone` failed, as expected.

## Changed tests

| Change | Verdict |
|---|---|
| `a_salvage_brings_back_a_shard_whose_survivors_have_been_forgotten_by_their_witnesses` gives the vouches itself. | Stricter about data, which it now also reads before any vouch. Weaker about recovery, since the cluster need no longer become healthy unaided. That follows from undoing the command's vouch. It does not check the line that names a survivor which still waits. |
| `a_machine_that_wakes_after_it_was_replaced_stops` no longer starts the old machine a second time. | Weaker, as the undoing of that fix requires. The removed half is `replaced-machine-starts-alone`, which expects the same status 5, and is a known issue. |
| The mutants `replaced-machine-forgets` and `salvage-leaves-a-survivor-waiting` are gone, and `salvage-trusts-unapplied-voters` has another edit. | The code that they changed is gone. The third keeps its test. This was read, and no mutant was run. |

## After 874

At 4ee1933f, which has the fix of [874](874-a-salvage-deleted-good-copies.md), the first two finds were gone in one run each, the first with three nodes and with five. `salvage-vouches-for-an-old-disk` passed with 24 shards.

The bug that 874 leaves open showed in both of two runs. Three of five nodes were lost, one survivor was rolled back and the other was behind. Ten shards that the salvage
did not name lost 67 messages, which no surviving disk had. The command still said that both survivors' copies count towards no majority, which was no longer true.
