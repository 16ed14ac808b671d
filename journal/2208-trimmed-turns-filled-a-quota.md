# 2208. Trimmed turns filled a quota

**How it showed.** An independent test of cold history trimmed all of a conversation, and its user's next five bytes were refused. With `keep`, every lasting conversation would end so.

**Cause.** A stamp has only the sum of its messages' sizes, and a trim left that as it was.

**Fix.** After a trim the leader measures what is left of the stamp, and logs the difference as a `Discount`. The count of stored bytes finds the trims that a leader has not seen, which covers failovers and what earlier builds have trimmed. A trim's own entry does what it did.

**The option that lost.** Shrinking the stamp by the share of its messages needs no new command. But one large upload among small turns would keep nearly all of its bytes, and lock its user out as before.

**Tests.** `cold_history::trimmed_messages_count_towards_no_quota` in the simulator, with a bucket and across a failover too, and the case `trimmed-turns-fill-a-quota`.

**Cost.** Each trim costs one more entry, and a look at the index for each message that is kept on the disks.
