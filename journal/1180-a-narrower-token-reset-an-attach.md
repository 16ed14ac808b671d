# A retried attach under a narrower token gave the position 0-0

**How it showed.** A tester of the clients changed tokens' rights while nodes failed. An attach or a lease took effect, its answer was lost, and the client came back with a token
that no longer granted the channel. The retry was ok with `committed` 0-0, although 2-1 was committed. The hold then ended with `HOLD_LOST` instead of `FORBIDDEN`.

**Cause.** Without the right, the leader did not look at the channel's record, and answered with the fencing token alone.

**Fix.** The leader answers from the record if the group's fencing token is still the one that the call got. It delivers nothing, and ends the hold with `FORBIDDEN`.

**What is still open.** If the hold is over too, the answer has no position, and clients show 0-0. Answering from the record in every case would be a security hole.
A fingerprint has 32 bits and the client chooses its salt, so a client can pass off an attach to any channel of the shard as a retry. Only the fencing token proves which channel the
first call named. A full fix has to store the channel or the position with each attach's outcome, which changes the disk format and the size of sessions. That was not tried.

**Cost.** While its hold or lease lasts, a client that has lost the right can learn that group's position, round and `Paused` by retrying.

**Tests.** `a_retried_attach_or_lease_with_fewer_rights_learns_its_true_position` with the mutant `forbidden-retry-loses-its-position`,
`a_retry_with_fewer_rights_learns_nothing_of_a_channel_that_it_does_not_hold` with `forbidden-retry-sees-any-position`, and the case `a-narrower-token-resets-an-attach`.
`a_displaced_retry_with_fewer_rights_learns_its_position` is expected to fail.
