# A copy from before its node was given up passed for a restore

**How it showed.** Seed 90182 of the witness model, with excuses, ended with "one bad disk passes for a restore".

**Cause.** Two names for one run of one disk prove a restore, because witnesses let no disk serve twice in a run of the same number. But a node that is given up gets new witnesses, and the former ones may not have heard
of that. They let an earlier copy of the disk begin a run whose number the disk had since used with its new witnesses. The copy's replicas belong to no shard, so that is harmless in itself.
But its name for the run would have made the other nodes take one bad disk for a fork.

**Fix.** Runs are named under an id that is made of the disk's and of the version in which its node was last emptied. So only runs that one line of witnesses has seen are compared.

**Cost.** A node's runs from before and after it was given up no longer prove a restore together. A restore starts the other nodes too, and theirs still do.

**Test.** `a_copy_from_before_a_node_was_given_up_does_not_pass_for_a_restore` plays that seed, and has the mutant `runs-keep-their-disk-id-when-given-up`.
