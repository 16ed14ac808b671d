# 4628. A limit on what is unread refused a deletion's closing

**Found by** an independent test. At `max_topic_unread_bytes`, a finished conversation could not be deleted beside a feed, where `38686322` did.

**Cause.** `Append.removes` gives room only at the leader, and these limits are judged in the log.

**Fix.** The leader logs a `deleted` record with the flags of a stop, which every node already knows. A full topic still refuses the change to the folder's index, so the call then says that its outcome is unknown, as before.

**Test.** `test_a_limit_on_what_is_unread_refuses_no_deletion`.
