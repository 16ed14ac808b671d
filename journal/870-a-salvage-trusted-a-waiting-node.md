# A salvage trusted a waiting node, and did not name shards that had lost messages

**How it showed.** A tester of the operator's tools ([826](826-an-attack-on-the-operator-s-tools.md)) lost one of five nodes, emptied two and rolled one back, in
`salvage-vouches-for-an-old-disk`. The salvage ended well. Shards that it had not named lacked 20 acknowledged messages, or 67 with `SHARDS=24`, and gave out their lives again.

**Cause.** The salvage counted the vote of a node that was waiting, although nobody could tell whether its disk was old. That node then began to vote, because it was
another shard's source or because the command vouched for it, as it did since [780](780-a-salvage-that-left-a-survivor-waiting.md).

**Fix.** A waiting node's vote does not count. A shard that needs it is named before the operator consents, goes on from its most complete copy, and begins a new generation.
That copy may be the waiting node's. The command no longer vouches. It names a survivor that is still waiting, with the command that vouches for it.

**Tests.** `a_shard_whose_majority_needs_a_waiting_node_goes_on_from_its_best_copy`, with the mutant `salvage-counts-a-waiting-vote`, and
`disasters::a_salvage_brings_back_a_shard_whose_survivors_have_been_forgotten_by_their_witnesses`. The second is 780's test, in which the operator now gives the vouch.
The case passes with 2 and 24 shards, and with `SWAP=1`.

**Cost.** A shard with two good copies, of which one or both are on waiting nodes, is salvaged too. Its holds end, and it has one copy until the others are rebuilt.
A survivor that is no shard's source may need a vouch, as it did before 780.

[874](874-a-salvage-deleted-good-copies.md) has since narrowed this to nodes that their witnesses have forgotten.

**Undone.** Even that lost messages that sound disks had, in 878 and 879, whereas this bug loses only what no surviving disk has. So a waiting node's vote counts again, and the two tests above are gone.
The command still does not vouch. Two bugs are therefore open: `salvage-trusts-an-unwitnessed-disk`, and 780's `salvage-leaves-a-survivor-waiting`.
A fix left to try is to name such shards and give them a new generation, while keeping all their copies.

**Fixed since,** in that way, by [900](900-a-salvage-doubts-waiting-disks.md) and [901](901-a-salvage-vouches-again.md).
