# `runnel tail` followed any generation

**Found by** an independent test. After a salvage in its first wait, it printed two of five new messages, without a word.

**Cause and fix.** Its first follow had `ANY_GENERATION`. It now has that of the read which gave the position. HTTP's wait for an overtaken append had the same, and now has its verdict's. Holders' calls keep it, since a salvage ends their holds.

**Cost.** None. **Test.** The case `the-tail-command-skips-messages-after-a-salvage`.
