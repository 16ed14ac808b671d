# 665. With shares, a delete made no room

**How it showed.** A subject wrote until it met [its share](600-one-subject-filled-the-disks.md), and an operator deleted all of its data. In the next minute the disks stayed as full, and every send was refused
(`delete-frees-no-share`). A subject that deleted as much as it wrote was refused for good after 30 s (`steady-load-on-a-filled-disk`). Before there were shares, it lost about one second in 50.

**Cause.** The store presumes that a recent message is still held, for up to an hour, and looks it up only once the disk is nearly full. The share stopped the writes before that.

**Fix.** While a disk is so short that there are shares, its store looks messages up. While a subject is being refused, it also looks at every segment after each checkpoint, and checkpoints come each second.
A heartbeat's new field tells the followers, whose disks the share depends on. The case now writes 200 MiB in the 4 s after the delete. None of the steady load's 1,600 posts is refused.

**Test.** `shares::the_store_looks_for_deleted_data_once_there_are_shares_and_hurries_while_a_subject_is_refused`, with the mutant `bounds-shares-stop-reclaiming`. Only the case shows that followers hear of it.

**Cost.** With tokens, a disk that is over nine tenths full does 32 lookups for each segment that it reviews, and may copy messages that would soon have aged. The new field is safe to ignore.
