# Old machines were let in after the restore of a removed node's snapshot

**How it showed.** A tester of the operator's tools found it, in `snapshot-of-a-removed-node`. Two old machines returned, and their records made two restored nodes set their data aside. Every shard stopped.

**Cause.** A snapshot's fork was proved only by a mark of its disk from beyond its end ([830](830-a-restore-forks-the-history.md)). Nodes forget the marks of a removed node, and there is none if the node was down for good.
The same hole let in the original disk of any node that took part in a salvage with an empty one. Its records could then condemn a survivor that the operator had chosen to keep.

**Fix.** An empty disk that takes part in a salvage adds a record of that to the runs, which all nodes pass on. A greeting says which disk its node has, and the last salvage that it knows of.
Another disk of that node, which has data and does not know of that salvage, has missed it. It stops as `undone`, and its data is kept.

| What was considered | Why not |
|---|---|
| Keep the last marks of removed nodes | There is none beyond the end of a disk that was down for good. |
| Take a description that the salvage did not know for a fork | A control group that still works can make one just as the salvage is ordered, and sound survivors would stop. |
| Record the disk of every survivor | A salvage of hundreds of nodes would push out all other runs. The others have kept their disks, so their marks show a fork. |

**Cost.** A run and a greeting each have one more field, and a salvage takes one of the 512 runs for each empty disk. An original disk that returns after a salvage needs an operator, where it used to be rebuilt.

**Tests.** `disasters::a_machine_that_missed_the_restore_of_a_node_that_was_down_for_good_is_recognised`, with the mutant `salvage-forgets-the-disks-it-did-without`, and
`history::tests::a_salvage_undoes_a_disk_for_which_an_empty_one_stood_in_and_no_other`.
