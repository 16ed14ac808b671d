# A forecast overlooked a delete, and reordered calls

**Found by** an independent test of the core, as `a-token-reorders-a-delete-an-append-and-a-read`. The fix in [2302](2302-quotas-charged-what-stored-nothing.md) caused it.

**How it showed.** With an ordinary token, a pipelined delete, append and read gave ok, ok and `NO_SUCH_CHANNEL`.

**Cause.** The forecast judged by the record from before the delete, and logged the append without its messages. The library repeated it behind the read.

**Fix.** Only the end of a channel's life can give effect to an append that the record refuses. So there is no forecast while a delete of its channel is on its way. An expiry at that very moment still costs one repeat.

**Test.** `quotas::an_append_behind_a_delete_keeps_its_place_among_the_calls`.
