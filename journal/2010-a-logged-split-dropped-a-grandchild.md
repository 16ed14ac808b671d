# A logged split dropped the last copy of a grandchild

**Found by** an independent test of [2009](2009-a-crash-in-a-split-lost-the-last-copy-of-a-half.md): `a-logged-split-drops-the-last-copy-of-a-grandchild`, which is also the test.

**How it showed.** A salvaged replica applied a split from its log. The child went on elsewhere, so it was dropped, with the only copy of its own child's 38 channels.

**Cause.** [2003](2003-a-survivor-deleted-the-last-copy-of-a-half.md) passed only the offspring of a repeated split on to a descendant.

**Fix.** It passes any offspring on.
