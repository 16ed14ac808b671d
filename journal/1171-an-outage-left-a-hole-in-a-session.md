# 1171. An outage left a hole in a Claude session

**How it showed.** A tester of the clients paused two of three nodes for over 31 s, so that the SDK gave up the batch of turn 3. The store then accepted turn 4.
The SDK follows parents, so it read turn 4 as the whole session, and a resume showed the model neither turn 2 nor turn 4, although both had been acknowledged.

**Cause.** The store forgot a batch whose append had raised, and checked a parent only for a transcript's first message or after a loss.

**Fix.** The store keeps a failed or cancelled batch that has messages. A later batch that has a parent in it is written together with it, as one record, and the usual checks apply to the whole.
Going by parents means that the SDK's own retry is not doubled, and that a batch does not join another session under the same key. If the writer dies, no later batch comes, and the session is a whole prefix.

Beyond 64 MiB, the store drops the batches of the transcript that failed longest ago, and checks that transcript's parents against what is stored, as after a loss ([entry 836](836-two-sessions-under-one-key.md)).
For that, a `uuid` now counts as known only once it is written.

Refusing alone would have been less code. But every long outage would then have ended the mirroring of every running session, until somebody imported it.

**Tests.** `test_batches_that_were_given_up_leave_no_hole` and the three after it, and the case `an-outage-leaves-a-hole-in-a-session`.
`test_a_batch_that_was_given_up_does_not_end_a_session_under_a_reused_key` had expected the hole, and now expects the whole session.

**Cost.** A store holds up to 64 MiB of text, and more as Python's objects. If a failed batch was stored after all, its entries without a `uuid` load twice, as after a retry by the SDK.
A batch that can never be written now fails its descendants too.
