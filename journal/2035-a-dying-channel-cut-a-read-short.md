# A channel that died during a read cut its page short

**Found by** an independent test of cold history: `a-dying-channel-cuts-a-cold-read-short`.

**Cause.** The store gave what it had read so far when the next message had gone, whether or not the caller allowed a short page.

**Fix.** A plain read is [planned again](2024-reclaiming-refused-a-read-since.md) or refused instead.

**Test.** `jobs::only_a_read_that_may_end_early_stops_short_at_a_message_that_has_gone`.
