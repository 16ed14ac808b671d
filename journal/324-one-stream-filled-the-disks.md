# 324. One stream filled the disks

**How it showed.** A token that could only send to one stream stored 657 MiB in 3 s, and every other user's sends were refused afterwards (`one-stream-fills-disks`).

**Cause.** Every limit on bytes counted what is unread. Nothing is unread in a topic without groups, so `streams` refused them all.

**Fix.** In such a topic, `max_unread_bytes` counts all that a channel holds. Each of a record's stamps has the size of its messages, so the count is exact, falls as messages leave the history, and does not depend on
the groups that the topic once had. With `max_channels` it bounds the topic. `max_topic_unread_bytes` is still refused, because messages leave the history without a write, and the census follows only writes.
No limit is set at first, as in every other topic. [600](600-one-subject-filled-the-disks.md) covers topics without limits.

**Test.** `without_groups_the_limit_on_bytes_counts_what_is_held`, with the mutant `stream-has-no-limit-on-bytes`.

**Cost.** The format of a record has changed. It has one more number for each stamp, which is usually 2 to 12 bytes in all.
