# A restored single node gave its second growth the first one's name

**How it showed.** A tester of [1036](1036-a-restored-single-node-grew-again.md) found it, in `restored-node-inherits-its-growth`. A restored single node met its former second machine once, and later grew on new machines.
The old machine was then let in, and made the sound node set its disk aside.

**Cause.** At the first meeting nothing proved a fork, so the node took on the other's runs, and with them the name of the first growth. The first name for a run stays.

**Fix.** A disk that has admitted nobody takes on no runs when it meets a node. If it is rebuilt, it gets them with the description.

**What is left.** A node that hears of its former second machine as it starts saves that description, and the runs with it. It is then a member of the old cluster of two, and does not grow as a single node.

**Cost.** None known.

**Test.** `broker::forks::tests::a_lone_disk_that_has_met_its_former_growth_gives_the_next_another_name`, with the mutant `lone-disk-inherits-its-growth`.
