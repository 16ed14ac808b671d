# 4384. A short disk checkpoints early

**Problem.** Only a checkpoint lets the log be reclaimed. One was due by the log's size or age, or once the disk was nearly full, and by then sends were refused ([4220](4220-the-check-of-rows-and-the-peak-s-log.md)).

**Choice.** One is also due when as much work again as since the last would make the disk nearly full. It needs an eighth of the threshold, so a disk that fills with living data gets only a few more.
A disk with more than three times `checkpoint_bytes` above its threshold is not affected.

**Result.** Seed 32000007423024 and a new script pass, and both fail without the rule. Seed 57000007424020 passes too, but was not run without it, so its cause is still a guess.

**One of 560 fresh seeds failed,** of which 300 had small disks. In 32000007438230 a node dies while another is receiving its shards. That one discards shard 3 just after receiving it, and sends are refused for the two seconds until the check ends.
It is not traced further, and was not run without the new rule. More checkpoints could make transfers more frequent. It has no expected failure, since any change of timing moves such a seed.
