# A disk that a salvage had left alone served although it had heard of a second node

**How it showed.** A tester of the operator's tools found it, in `salvaged-lone-disk-serves`. The rolled-back disk denied acknowledged messages, and acknowledged sends.

**Cause.** [907](907-a-lone-disk-asks-its-second-node.md) starts a node from the later description only if it was founded alone. The one survivor of a salvage was founded among three, so it went by its log, which names no witness.

**Fix.** A node also starts from the later description if its folder is marked `irreplaceable`, which it is from when the lone disk first hears of a second node.

To start every node from its latest description was rejected. A salvage's only survivor that had lost its whole log would then have no witness to wait for, and would start empty.

**Cost.** None.

**Test.** `disasters::a_disk_that_a_salvage_left_alone_never_serves_once_it_has_heard_of_a_second_node`, with the mutant `salvaged-lone-disk-serves`.
