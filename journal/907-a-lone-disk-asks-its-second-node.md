# A rolled-back lone disk served beside its second node

**How it showed.** A tester of the operator's tools found it, and [872](872-a-removed-lone-disk-served.md) left it open. If the cluster had grown only to two nodes, or was still making its copies, a disk from when its node was alone served until a member proved it old.

**Cause.** The node ignored a later description unless it could be rebuilt by it. It could not simply stop, since a sound node that crashed as it let the second one in hears of a later description too.

**Fix.** The node keeps that description in its identity file, and starts from it. The description names its witnesses, so it waits for them as any node does. They let a sound disk serve, and prove an old one old before it has answered anybody.

**Cost.** Such a disk no longer serves alone at a later start. Whoever meant to restore it must stop the other node, and put the backup back again.

**Test.** `disasters::a_disk_from_when_its_node_was_alone_never_serves_once_it_has_heard_of_a_second_node`, with the mutant `lone-disk-serves-beside-a-second-node`.
