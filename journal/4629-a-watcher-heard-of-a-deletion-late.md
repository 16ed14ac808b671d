# 4629. A watcher heard of a deletion late

**Found by** an independent test. Beside a feed, a watcher got the new snapshot, and the next answer, 2 s late.

**Cause.** Every deletion now closes its channel first, and a watcher looked at a closed one only with its heartbeat.

**Fix.** It looks after 20 ms, and doubles that up to the heartbeat's pause. That is up to seven more follows for each watcher of a closed conversation.

**Test.** `test_a_watcher_looks_for_a_closed_conversation_s_deletion_before_its_next_heartbeat`.
