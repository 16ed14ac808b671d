# A failed read of the disk made a read since a time begin too early

**Found by** an independent test of reads: `a-failed-read-widens-a-read-since`.

**Cause.** The search takes a message that it cannot read to be late enough, and counts on the read to meet the same failure. After one `EIO` the read succeeded, and never looked at the time.

**Fix.** The first message of a page is compared with the time. If it is too early, the search goes on behind it. The splitting of stamps uses the same code.
A first version paused the job there, and the case showed that the leader divides by what a paused read has so far.

**Test.** `jobs::a_read_since_a_time_gives_no_earlier_message_after_a_failed_read`. It costs nothing.
