# A salvage left a shard without a leader

**How it showed.** A tester of the operator's tools found it ([780](780-a-salvage-that-left-a-survivor-waiting.md)). In `salvage-leaves-a-survivor-waiting`, the command ended with status 1 after a minute.

**Cause.** The salvage counted on the vote of a survivor whose witnesses had been emptied, and that node went on waiting. 780's vouch had been undone, because it hid a loss ([870](870-a-salvage-trusted-a-waiting-node.md)).

**Fix.** Since [900](900-a-salvage-doubts-waiting-disks.md), the operator is told of every shard of such a node, and those begin a new generation. So the command vouches again, under narrower conditions than in 780.
The node was waiting when the operator consented, and has the salvage's description. For 3 s, one of its shards has had no leader, all of its witnesses have answered, every survivor has answered the command,
and the node has heard every peer that it depends on. Any of those that knew a later disk would have proved this one old by then.

**Cost.** None beyond 900's. A survivor that no shard needs still waits for the operator's own vouch.

**Test.** `disasters::a_salvage_brings_back_a_shard_whose_survivors_have_been_forgotten_by_their_witnesses`, with the mutant `salvage-leaves-a-survivor-waiting`. It also restores the check that data and health return after the vouch.
