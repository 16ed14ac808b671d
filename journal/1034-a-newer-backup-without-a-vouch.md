# One machine stopped a newer backup that had needed no vouch

**How it showed.** A tester of the operator's tools found it, in `newer-backup-without-a-vouch`. A snapshot is restored, and then a newer backup on two of three nodes. They had excused the third, so they need no vouch.
The third machine returned from the first restore, and both stopped as `undone`. Their data was kept.

**Cause.** Only a vouch marks a newer backup as the last choice ([904](904-a-vouch-chooses-a-branch.md)), and a single peer that showed a salvage was enough to stop a node.

**Fix.** It takes two peers, as for any other restore, if the salvage's node has served in this node's branch after the salvage. That is what a newer backup on its machine looks like.
The salvage's node itself is still enough, since it shows that it has not been overwritten. It may also be the salvage's only survivor, and the machines that it has given up must stop.

**Why the rest cannot be fixed.** Take a snapshot that is restored on new machines, while the old ones have no power. In one run the power returns, and the old machines serve among themselves before they meet the new.
In the other, an operator starts copies of the old disks on purpose. Every disk, flag and packet is the same, and the opposite side must win. Only a vouch could say which, and nodes that wait for nobody are given none.

| What was considered | Why not |
|---|---|
| Let the side with the latest run win | Old machines whose power returns would stop the nodes that have replaced them. |
| Demand two peers of any node that has started since the salvage | Machines that were given up would never stop if the salvage left one node. |
| Demand a vouch at every cold start | Every loss of power would need an operator. |

**Cost.** If the old machine of the snapshot's node returns and serves with other old ones, they stop only when they meet its successor or two restored nodes. The machine that missed the newer backup is ignored, but does not stop by itself.

**Tests.** `history::tests::one_machine_does_not_stop_a_newer_backup_on_which_the_salvaged_node_has_served_since`, with the mutant `restore-of-a-newer-backup-yields-to-one`.
`the_machine_of_a_salvage_does_not_stop_a_newer_backup_that_it_has_missed` is expected to fail.
