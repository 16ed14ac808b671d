# Random mixes of calls at their limits

`random-mixes-at-the-limits` has one subject without a quota make three of sixteen kinds of call at a time, beside a bystander. [The manual](../docs/internals/memory.md#what-counts-each-call) lists what counts each kind.
The nodes read their limit of memory from the case's own view of the control groups, and the case compares their peaks with it. No kernel enforces it. The subject's calls are native, and the bystander's are over HTTP.

In 24 rounds of 10 s on five busy cores, nodes of 2 and 4 GiB peaked at 855 and 981 MiB. There was no election, and the bystander's calls all succeeded within 0.48 s. Holds do not reach their limit in so short a round.

**With small disks** it found two faults. Once the subject had stored its share, the bystander's sends were refused with `DISK_FULL`, and leaders moved.

1. The share left a margin of half a threshold, and a merge of an index of over 256 MiB writes more than that while it runs. The margin now has the whole room for a merge, so such a subject is refused up to 256 MiB earlier.
   The test is `a_merge_beside_a_subject_that_has_stored_its_share_leaves_the_disk_short_of_full`.
2. **Still open.** An attach to a channel of a topic with 32 groups has a checkpoint write 32 unread keys again, and no share counts that. 70,000 attaches took 175 MiB, which stayed, and the threshold rises with the index.
   With the larger margin the disks lasted one round longer. Pacing such calls would not bound it, and a subject must be able to consume beyond its share. A fix must write only the keys that have changed, or merge sooner on short disks.
   The case is `attaches-beyond-a-share-fill-the-disks`.
