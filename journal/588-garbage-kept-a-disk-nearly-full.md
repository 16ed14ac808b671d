# Garbage kept a disk nearly full

**How it showed.** In two of three runs of the mode `full`, no shard took sends in the 45 s after a topic's deletion. About 490 MiB of 700 were free, and a node needed over 520.

**Cause.** Consuming had swelled an index of 155 MiB to 210 MiB. That counts twice: as used room, and as room for a merge.
Once the consumers had stopped, the next merge waited for 96 tiny checkpoints. And the log's unfinished segment, of up to 32 MiB, hardly grows while sends are refused.
That was only 14 MiB here, but the margin is no larger.

**Fix.** A dozen tiny tables start a merge if the others take more than a 64th of the free room. A nearly full disk ends its segment at a checkpoint once that has 4 MiB.

**Test.** `full_index::what_a_burst_has_left_is_merged_once_the_node_is_quiet`. The segment has no test of its own. In the one run of the mode with the fix, all three indexes were back at 155 MiB about 15 s after the deletion.

**Cost.** A node with little free room makes one more merge after each burst, and a nearly full one has smaller segments.
