# Reclaiming made a read say that held messages had gone

**Found by** an independent test of reads: `reclaiming-refuses-a-read-since`.

**Cause.** A read is planned from the oldest message that is held. If the search met one that had been reclaimed since, the leader answered `NOT_HELD`, although the caller had not asked for that one.
Reads from the oldest message and of the last few did the same.

**Fix.** Only a read from a position is refused. Any other is planned again from the present record, which also decides whether a late enough message has gone. If the record has left
memory meanwhile, the answer is `OVERLOADED`. The store cannot just skip such a message, since it may have moved to the bucket, or be damage.

**Test.** `reads::a_read_is_answered_although_older_messages_are_reclaimed_while_it_waits`, among the hostile tests. Such a read costs a second job.
