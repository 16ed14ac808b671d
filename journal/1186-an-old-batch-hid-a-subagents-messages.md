# An old failed batch hid a Claude subagent's later messages

**How it showed.** A tester of [1178](1178-a-subagent-s-last-batch-was-never-written.md) found this regression before it was released. One server's batch for a subagent failed in an outage, and another server continued that subagent.
The first then wrote its old batch behind those messages, and the SDK no longer showed them. `a-late-batch-hides-a-subagent-s-later-messages` shows that.

**Cause.** The SDK reads a subagent back from its last message, and the old batch was written without a look at what had come since.

**Fix.** It is written only if the transcript has no message yet, or ends in one of that batch or in a parent of it.
Results of tools at its end are passed over, since each of several parallel ones descends from its own call. The next tester showed that the batch otherwise stayed unwritten (`a-subagent-s-last-batch-after-parallel-tools`).

**Cost.** While such a batch is kept, each append to the main transcript reads that subagent's once.

**Tests.** `test_a_subagent_s_failed_batch_does_not_follow_what_another_store_has_added` and `test_a_subagent_s_failed_batch_follows_the_result_of_a_parallel_call`.
