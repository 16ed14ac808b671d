# A `history` that keeps changing waits for other topics' passes

**How it showed.** A tester of [1044](1044-changes-of-history-wait-for-the-last.md) changed the `history` of a topic with 300,000 channels once, and that of one with 6,000 five times a second.
The small topic's first call waited for 19 s, although its own pass takes 0.2 to 0.4 s. A single change beside the large pass took 0.4 s. No answer is wrong.

**Cause.** A topic that keeps changing never leaves a shard's list of unsplit topics. Its calls are then answered by the shard's second report, which names the oldest version that any of its topics has finished.

**It is open.** No fix was built. These were considered:

| Option | Why not |
|---|---|
| A version for each topic in the beats | It changes the protocol between nodes. |
| One report for each version that some topic has finished, naming the topics that are behind it | The beats grow with the square of the unsplit topics, and the control group would have to combine reports by topic. A mistake there answers a call early, which is worse than this wait. |

**Test.** `a_history_that_keeps_changing_does_not_wait_for_another_topic_s_pass` is expected to fail.
