# A leader with a hung disk kept a shard whose split was due

**Found by** seeds 2000012500000 and 6000012540014.

**How it showed.** The lower half served nobody for as long as that one disk hung, although both followers had applied the split.

**Cause.** A leader serves no clients while a split is due, and the code took that for a handover that was already under way. The split stayed due, since the leader could apply nothing.

**Fix.** It asks whether a handover is under way.

**Test.** `a_leader_whose_disk_hangs_while_a_split_is_due_hands_over`.
