# 4512. A backlog kept a client from opening a shard

**Found by** an independent test. While a client read a backlog at 3 Mbit/s, all its calls to the node's other shards were refused after their whole timeouts.

**Cause.** The client gave each `Open` up after 3 s, and ignored the answers to earlier ones. Each answer was queued behind a little over 3 s of deliveries.

**Fix.** The patience doubles with each unanswered attempt, up to 48 s. News of a leader resets it, so a failover is as quick as before.

**Tests.** `an_open_whose_answer_takes_longer_than_the_first_patience_succeeds_at_a_later_attempt`, and the case `a-backlog-keeps-a-client-from-opening-a-shard`.
