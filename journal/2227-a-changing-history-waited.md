# 2227. A changing history waited for other topics

**How it showed.** [Entry 1152](1152-a-changing-history-waits-for-other-topics.md) has the test that found it, and the cause. It had become an assumption.

**Fix.** A shard reports one version for each topic that it has yet to finish. That entry had rejected this only for changing the protocol between nodes. The shard's second report is gone.

**Test.** `history::a_history_that_keeps_changing_does_not_wait_for_another_topic_s_pass` is strict again.

**Cost.** A few bytes for each such topic in the heartbeats.
