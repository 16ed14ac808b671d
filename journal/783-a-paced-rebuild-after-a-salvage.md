# After a salvage, lost copies were rebuilt at the pace of a planned move

**How it showed.** A tester of the operator's tools salvaged one of three nodes and added two, in `rebuild-after-salvage-is-paced`. With a `--move-rate` of 1 MiB,
100 MiB still had too few copies after 42 s.

**Cause.** A move counted as planned unless one of the shard's nodes was dead, and a salvage removes the lost nodes.

**Fix.** In a cluster that has been salvaged, a shard with fewer than three copies is not paced. The case now takes 6 s. A small cluster that merely grows is paced as before.

**Test.** `a_copy_that_replaces_one_lost_in_a_salvage_is_not_a_planned_move`, with the mutant `salvage-rebuild-is-paced`.

**Cost.** Such a rebuild competes with clients for the survivor's disk, as the rebuilding of a dead node does.
