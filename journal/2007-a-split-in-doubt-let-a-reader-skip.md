# A split in doubt let a reader skip

**Found by** an independent test of the core: `a-split-in-doubt-lets-a-reader-skip-after-a-salvage`, which is also the test.

**How it showed.** A salvage went on from an old leader whose log ended with an unconfirmed send and a split. Readers of the upper half who had seen another message at that position were not told.

**Cause.** The entry that redates the messages in doubt comes after the split, so it reached only the lower half.

**Fix.** A child that is split off by an entry from before its salvage refuses all earlier offsets, since it cannot know which messages were in doubt. That also refuses readers who could have gone on.

[2050](2050-a-split-in-a-doubted-shard.md) has the same for a shard that a salvage only doubts.
