# A salvage before a split's checkpoint emptied the upper half

**Found by** an independent test of [2009](2009-a-crash-in-a-split-lost-the-last-copy-of-a-half.md): `a-salvage-before-a-split-s-checkpoint-empties-the-upper-half`, which is also the test.

**How it showed.** A survivor with a slow disk had applied a split, and not yet started the child. The salvage ended with 0, and 59 of 100 channels were gone.

**Cause.** [2004](2004-a-salvaged-half-was-never-split-off.md) caused it, by having the lower half salvaged from another node. That deleted this replica with its offspring. I had seen the window, and wrongly took it for an old one.

**Fix.** A node takes no salvage while it has an unstarted child, and the command asks again.
