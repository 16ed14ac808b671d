# Beside an emptied node that waited for a leader, no other node could restart

**How it showed.** A tester of [970](970-a-boot-without-volumes-condemned-them.md) found it. Of five nodes one was down and one ran on an empty folder. Each of the others stayed `waiting` after a restart, until no shard served.

**Cause.** A witness counts as forgetful while it has begun no run and its disk ends below a mark that it had reached. For an empty disk that used to last a moment. Since 970 it lasts until its shards have leaders.

**Fix.** That test is not applied to an empty disk that has heard a mark of the asker. The other test stays: it must have heard at least what it was entrusted with.

**Why it is safe.** A witness's first run teaches it nothing about the asker, and after that run it has always been judged by the other test alone. An empty disk hears a mark only from a node whose disk has passed its witnesses,
or from all of that node's other witnesses, so what it hears is no older than what its former disk had recorded. A restored disk with a mark of its own is judged as before.

**Cost.** None.

**Tests.** `emptied-node-blocks-restarts` passes. `nodes_restart_beside_an_empty_disk_that_waits_for_a_leader` has the mutant `empty-witness-stays-forgetful`.
The witness model has a new test, in which the node's empty disks wait for leaders and witnesses are emptied. Its witnesses never begin runs, so it checks that their answers are safe to count, and could not have shown this wait.
