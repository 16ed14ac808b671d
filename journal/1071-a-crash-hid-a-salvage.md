# A crash of the restored node during a salvage hid the restore

**How it showed.** A tester of the restores found it, in `crash-hides-a-salvage`. The source of a salvage was killed after it had logged the salvage and before it served. The old machines were then let in,
and their records made the sound restored node set its disk aside, which was then deleted.

**Cause.** Only the process that acts on a salvage names its run as one. The records of the empty disks did prove the fork, but neither side had a choice that could win it, and that passed for no fork.

**Fix.** If a history has no salvage that the other lacks, the record of the empty disk that stood in for the other's own counts as its choice.

Logging the source's record at once was rejected. Its run has no number yet, so a sound node that had heard the run's first mark and not the record would pass for one of the other branch.

**Cost.** After such a crash an old machine is refused at once, but stops only when it has met two restored nodes. The snapshot's own machine has no stand-in, so this does not recognise it.

**Test.** `history::tests::a_salvage_whose_source_crashed_before_it_served_still_undoes_the_old_disks`, with the mutant `crash-hides-a-salvage`.
