# A second salvage could give out node ids again

**How it showed.** It was found by reading. After a salvage, node 1001 joins while one survivor is away. The others are lost, and that survivor is salvaged. The next new node is 1001 too, so the lost one is not turned away if it returns.

**Cause.** A salvage rounded the last id up to a multiple of 1,000. That skips nothing if it is such a multiple already, as it is after a salvage.

**Fix.** It adds 500 first. New ids start at 1001 after the first salvage, as before, and at 2001 after the second.

Two restores of one snapshot still begin at the same id, since nothing remembers the first and an id has no room for the time. [Their histories](830-a-restore-forks-the-history.md) keep those nodes apart.

**Cost.** A cluster runs out of ids after about a thousand salvages.

**Test.** `every_salvage_skips_the_ids_of_nodes_that_only_the_lost_have_heard_of`, with the mutant `salvage-gives-node-ids-again`.
