# A machine that missed a restore could still delete restored topics and disks

**How it showed.** A tester [attacked](822-an-attack-on-missed-restores.md) the fix of [741](741-a-machine-that-missed-a-restore.md). A returning machine gave its description to restored nodes
with which it shared no shard, and they deleted the restored topic or their replicas. One that had only been frozen was not stopped at all. 741 itself left open that
a restored node which was starting set its disk aside, as did a serving one if the old machine was vouched for.

**Cause.** A restore forks the history, and both branches use the same runs, terms and versions. Nothing named the branches, so 741 guessed from marks, and only at a start.

**Fix.** The witnesses let no disk serve twice in a run of the same number, unless their own disks have gone back too. So two such runs prove a restore.

- A node gives each run in which it serves a random name. Beats pass the names on, and every node keeps them in its log.
- The greeting carries them. If two nodes have different names for one run of one disk, they make no link, and take no description from each other.
- A snapshot forks within a run. Its restore needs a salvage, so the source's run also notes where the disk ended. A node that lacks this run and has heard a later mark is of the other branch.
- The side with the earlier of the two runs stops as `undone` once two nodes have shown it the other, or one has shown a salvage.
- An empty node takes the runs together with its description, so that it does not carry that across the fork.

741's rules about marks are gone, so any node's record counts against a disk again at once.

A name that a vouch gives would not have done. Five nodes restore without a vouch while one is missing, and so do three whose missing machine had joined after the backup.

**Cost.** Greetings, beats and notes have a new field. A greeting and a checkpoint grow by about 45 bytes for each start of any node, up to 23 KB. Each start costs every node one more note.

**Limits.**

- Nodes keep 512 runs, and forget first those of the node with the most. A machine that returns after every run that both branches had is forgotten is not recognised.
- A node that is alone names no run but a salvage's. Its restored backup looks just like [a copy from before the cluster grew](786-a-disk-from-before-growth.md), which must not stop that cluster.
- Until restored nodes have first served, they look just like old copies, and are discarded as before. They have acknowledged nothing by then.
- A machine that has also lost its whole log has lost its runs, and keeps the description in its identity. This was not tested.

**Tests.** In `disasters`, `a_machine_that_was_frozen_during_a_restore_stops_when_it_wakes` and `a_machine_that_missed_a_restore_harms_no_restored_node_that_is_starting`, with the mutants `link-across-a-restore` and
`restore-undone-by-a-waiting-node`. The second test used to watch for a minute. It now waits for the refusal, and goes on to vouch for the old machine and to read everything back.
`history::tests` has the rules, with the mutant `salvage-undoes-nothing`. The witness model and the simulator assert that no tolerated fault passes for a restore.
The case `machine-misses-restore`, also with `NODES=7 SHARDS=24`, `LATER=join`, `LATER=remove NODES=4` and `AWAY=frozen`.
