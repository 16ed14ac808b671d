# Two lost nodes could not be removed without healing

**How it showed.** In `remove-lost-zone`, with `--heal-after never`, `runnel node remove` moved all replicas off two lost nodes and then waited for ever.

**Cause.** Each was a witness for the other. A silent node's witnesses are replaced only once it has no replicas and is taken for dead, and without healing none ever is.

**Fix.** A silent node is taken for dead at once if an operator is draining it, it has no replicas left, and one of its witnesses is being drained too. If it
does return, it goes the way of any node that was taken for dead.

**Test.** `control::tests::two_lost_nodes_of_one_zone_can_be_removed_without_healing`, with the mutant `lost-nodes-wait-for-each-other`.

**Cost.** None. A lost node that nobody drains still keeps its witnesses from being removed, and the command says so.
