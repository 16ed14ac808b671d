# 1178. A Claude subagent's last batch was never written after an outage

**How it showed.** A tester of the adapters pointed it out, and a test confirmed it: if the SDK gave up a subagent's last batch, the main session recovered, but the subagent's transcript stayed short or absent.

**Cause.** [Entry 1171](1171-an-outage-left-a-hole-in-a-session.md) writes a failed batch with the next one that descends from it. A subagent that has finished has none.

**Fix.** After a main transcript's batch is stored, the store appends its subagents' failed batches, oldest first and with the usual checks. An error there does not fail the main batch, and the next one tries again.
A failed batch notes the life of its main transcript, so that it does not join a later session under the same key.

**Test.** `test_a_subagent_s_last_batches_are_written_when_their_own_session_goes_on`.

**Cost.** While a subagent's shard is unavailable, each append to its main transcript waits for up to the client's timeout. If the main session writes nothing more, the batch stays unwritten, as the SDK's `mirror_error` has reported.
