# Two restores of one node both succeeded

**How it showed.** An independent test of buckets found it, with the case `a-plan-in-a-bucket-restores-a-node-twice`. Both folders served, and gave one position to different messages.

**Cause.** The plan's mark was checked at the start, and overwritten at the end.

**Fix.** The mark has the folder's random number, is written only if absent, and is read back.

**Cost.** None.

**Test.** The case.
