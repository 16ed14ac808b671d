# A copy of an archive's whole volume restored a plan twice

**How it showed.** The fix of 2113 had named it as a gap. A test that removes a plan's marks, as a volume that is rolled back does, showed two clusters that gave out the same lives and took each other's offsets.

**Cause.** The plan alone fixed the generation, and only marks in the archive kept it from being used again.

**Fix.** No command can tell a copy of every block from its original, so the second restore can't be refused. But since 2133 each shard numbers itself when it first runs. The two clusters then have different generations: the later gives out higher
lives and tokens, and each refuses the other's offsets, as after a salvage. They do share an id, as any copied folders do. That does not hold while the plan's own numbers are ahead of the nodes' clocks.

**Cost.** None.

**Test.** `restores::two_restores_by_one_plan_do_not_take_each_other_s_offsets_or_lives`.
