# After a salvage, the Claude store cut a running session off from its start

**Found by** an independent test. It took a batch whose parent the salvage had taken back, so the SDK read only that batch.

**Cause.** It compared only the channel's life, which a salvage keeps.

**Fix.** It checks parents once a channel's generation has changed.

**Test.** `test_a_running_session_does_not_go_on_from_a_batch_that_a_restore_has_taken_back`.
