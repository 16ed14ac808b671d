# Open: machines that missed the restore of a single node

**How it shows.** It was found by reading ([830](830-a-restore-forks-the-history.md)), and then reproduced. A single node is backed up, and grows to three. The backup is restored, and takes messages. The other two machines return.
The restored node sets its data aside and is rebuilt from them. It then deleted what it had set aside, which was the only copy of those messages.

**What is fixed.** A disk that was its cluster's only one when the node started is marked `irreplaceable`, and is never deleted once it has been set aside. That also keeps what the disk of [850](850-a-lone-disk-that-nobody-reaches.md) has acknowledged.

**Why the rest cannot be.** Take the history of 850, in which the disk was rolled back by accident while the other two were away. Every disk, flag and packet is the same, and there the two must win, since they have acknowledged messages that it lacks.
Only the operator knows which was meant, and restoring a single node takes no command in which to say so.

| What was considered | Why not |
|---|---|
| Name a lone node's runs, so that its second start in one number proves a restore | One rolled-back disk, which a cluster of three must survive, would stop the other two. |
| Show those names only once the restored node has grown again | It misses the usual case, in which it has not. And an old copy that [passes for current](786-a-disk-from-before-growth.md) would stop a sound cluster. |
| Have the lone disk stop instead of rebuilding | The restored data would be no safer than it is now, and every rollback would need an operator. |

**Cost.** An operator must delete such a place, and a rebuild may wait for the room until then. That also goes for a founder whose disk is damaged before its first restart after the growth.

**Tests.** `disasters::a_disk_that_has_served_alone_is_never_deleted`, with the mutant `lone-disk-is-deleted`. `disasters::machines_that_missed_the_restore_of_a_single_node_are_recognised` is expected to fail.
