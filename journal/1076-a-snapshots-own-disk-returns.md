# A snapshot's original disk was not recognised as having missed the restore

**How it showed.** A tester of the restores found it, in `snapshots-own-disk-returns`. If the node had not restarted since its snapshot, its original disk gets links after the restore. It is then proved old, and is set aside, kept and rebuilt,
or it stops as `replaced`. It should stop as `undone`. The tester could not make it harm another node.

**Cause.** A history shows only the marks of other nodes, and no empty disk stood in for this one.

**Fix.** A history also shows where its own disk ended at the start. That disk has missed a salvage if it is of the source's node, and has more writes in the very run in which the source's disk ended.

**What lost.** To count any later mark, as for what other nodes have heard. A source that crashes before its run's name is durable has a later mark too, and would stop for good.
But a mark stands still until a run begins, so that source's disk ends either just where the salvage says, or in a later run. If the original disk has served in a later run, that run has a twin, which proves the fork already.

**Cost.** A greeting has one more field, and no disk stores it. The versions stay at 5, by rule 2 of [the versions](../docs/internals/versions.md#changing-a-format): a node that ignores it behaves as before.

**Tests.** The case passes. `history::tests::a_salvage_undoes_the_disk_of_its_snapshot_but_not_a_source_that_crashed_before_it_noted_its_run` has the mutants `snapshot-s-own-disk-gets-links` and `crashed-source-passes-for-undone`.
