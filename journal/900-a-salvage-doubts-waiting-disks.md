# A salvage trusted a rolled-back survivor

**How it showed.** A tester of the operator's tools found it ([870](870-a-salvage-trusted-a-waiting-node.md)). In `salvage-trusts-an-unwitnessed-disk`, and in `salvage-vouches-for-an-old-disk` with `SHARDS=24`,
a survivor was rolled back and its witnesses were lost or emptied. Shards that the salvage did not name lacked acknowledged messages, and gave out their lives again.

**Cause.** A salvage knew two kinds of shard: those with a majority, which it left alone, and those that it cut down to one copy. A shard whose majority includes an unproven disk is neither.
To leave it alone hides a loss. To cut it down deletes sound copies, as [874](874-a-salvage-deleted-good-copies.md), [878](878-a-salvage-deletes-forgotten-copies.md) and [879](879-a-salvage-prefers-a-forgotten-copy.md) did.

**Fix.** There is a third kind. A shard with a replica on a waiting node is *doubted*. The command names it before the operator consents, and the description notes the salvage's version for it.
Each replica raises its term to that number, which Raft allows at any time, and an ordinary election picks the best log. An entry whose term is 100,000 or more above that of the entry before it
begins a generation: sessions and leases end, and lives, tokens and sessions go on from the term. No replica is deleted, and no member changes.

A command that the leader proposes would not have done. A node that has not yet heard of the salvage can win the election, and would serve before it knew that it had to propose anything.

The messages themselves cannot be brought back, since no surviving disk has them. As in any salvaged shard, the `seq` of a lost message in a channel that survives is given again, and the command says so.

**Cost.** After a loss of power all survivors wait, so a salvage then ends every hold and lease, also in shards that have lost nothing. The description and the order each have a new field,
and the protocol between nodes and the disk format are now version 5. An order that is made by hand and sent through a client library must name the doubted shards itself.

**Tests.** `disasters::a_salvage_names_a_shard_with_a_rolled_back_survivor_and_gives_out_none_of_its_numbers_again` and `a_shard_that_keeps_its_majority_is_doubted_if_a_waiting_node_has_a_replica`,
with the mutants `salvage-doubted-shard-keeps-its-generation` and `salvage-doubts-no-shard`. `a_waiting_node_s_longer_log_beats_a_serving_node_s` restores a check that [732](732-the-check-after-the-last-fixes.md) missed.
