# 4507. A failed transfer demanded room for unpacked messages, for good

**Found by** seed 37000007470163, and by an independent test on real nodes. A shard of 5 MiB was never rebuilt on a disk with 201 MiB free, after one restart of its sender.

**Cause.** What a paused transfer had received was counted unpacked, and then compared with the disk's room. Only a finished transfer cleared that estimate.

**Fix.** The estimate counts what the import has stored, and lapses once the shard has shrunk by a quarter.

**Tests.** `an_emptied_small_disk_takes_its_shard_again` was an expected failure. The case `a-cut-rebuild-demands-room-for-unpacked-messages` passes.

**Left.** A transfer's reservation still counts received bytes, so it ends early if the messages pack well. Stored and unpacked bytes have no types of their own yet.
