# 4384. A short disk checkpoints early

**Problem.** Only a checkpoint lets the log be reclaimed. One was due by the log's size or age, or once the disk was nearly full, and by then sends were refused ([4220](4220-the-check-of-rows-and-the-peak-s-log.md)).

**Choice.** One is also due when as much work again as since the last would make the disk nearly full. It needs an eighth of the threshold, so a disk that fills with living data gets only a few more.
A disk with more than three times `checkpoint_bytes` above its threshold is not affected.

**Result.** Seed 32000007423024 and a new script pass, and both fail without the rule. Seed 57000007424020 passes too, but was not run without it, so its cause is still a guess.
