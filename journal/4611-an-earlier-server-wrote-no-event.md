# 4611. A server of an earlier release wrote no event

**Found by** an independent test. Beside a server of `34fe1255`, half of the turns had no event.

**Cause.** The broker lent conversations to any worker.

**Fix.** While there is a feed, a client without `Hello.unpacks` may not join, borrow or commit in the group that answers turns. A new flag would have shut out `38686322` too, which does report. If all servers are that old, turns wait until one is upgraded.

**Test.** `feed::a_server_that_knows_no_feed_gets_no_conversation_while_there_is_one`.
