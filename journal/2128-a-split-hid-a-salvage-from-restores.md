# A split made a salvage's losses pass for deletions

**How it showed.** An independent test of restores found it, with the case `a-split-makes-a-salvage-s-losses-pass-for-deletions`. A restore had 12 of 30 channels that nobody had deleted.

**Cause.** The upper half of a salvaged shard has no `salvaged_version`.

**Fix.** The branches of 2104 go by a shard's ancestors too.

**Cost.** None.

**Test.** The case.
