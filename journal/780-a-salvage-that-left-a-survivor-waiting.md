# A salvage left a survivor waiting, and its shards without a leader

**How it showed.** A tester of the operator's tools found two ways in which `runnel cluster salvage` ended with status 1 after 60 s, with shards that had no leader.

1. In `salvage-keeps-a-lost-witness`, two zones were lost while one of the two nodes in the third was being drained. Adding nodes did not help.
2. In `salvage-leaves-a-survivor-waiting`, one of five nodes was lost and two were emptied. The other two went on waiting until an operator vouched for them.

**Cause.** For lack of other candidates, a node keeps its former witnesses, and in the first case those had just been removed. A change of witnesses needs the old ones,
so nothing could mend it. In the second, the salvage counted the votes of the two that waited, but only a source stops holding its witnesses to what they once recorded.

**Fix.** Only members can be witnesses. And the command vouches for a survivor that has the new description, once all of its witnesses have answered and it has
waited 3 s more. Every survivor must be answering then, and the disk must be the one that the command surveyed. The command names the waiting nodes before it asks for consent.

Two other fixes for the second case were rejected. If every node forgave its witnesses when it learnt of a salvage, so would an old copy that is started much later.
If the salvage did not count a waiting node's vote, it would throw away one of two good copies.

**Tests.** `a_salvage_beside_a_drain_leaves_no_lost_node_as_a_witness` and `disasters::a_salvage_starts_a_survivor_that_is_no_source_although_its_witnesses_have_forgotten_it`,
with mutants that are named as the cases are.

**Cost.** A survivor whose disk was rolled back, and whose later writes no survivor knows of, now takes part with the operator's one consent. It used to need a second.
A salvage that is ordered through a client library vouches for nobody.

**Later.** The command's vouch hid a loss, and has been undone. [870](870-a-salvage-trusted-a-waiting-node.md) takes the second of the rejected fixes, and renames the test.
