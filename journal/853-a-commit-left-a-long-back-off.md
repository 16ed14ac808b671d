# 853. A holder's commit left the 10-minute back-off on later messages

**How it showed.** A reviewer of [751](751-a-parking-that-ended-by-itself.md) found it by reading. A channel awaits parking, and a holder commits the message to blame without having had it delivered.
The later messages still waited for the rest of the 10 minutes, or for a `resume`.

**Cause.** The commit cleared the attempts and the wait for parking, but not the back-off that belongs to that wait.

**What failed.** Clearing the back-off alone made `inspect` show no pause, while the holder still got nothing. The leader relied on a commit never opening a channel, and after one it woke no paused hold and invited no deferred one.

**Fix.** The commit clears that back-off. The leader is told whether the group awaited parking before the call, and only then wakes holds and follows and invites deferred holds. Pools look at a channel after every call anyway.

**Cost.** Each call reads one more flag of a cursor that it had looked up already. What an entry does has changed, so this is part of version 5 of the formats.

**Test.** `worker_deaths::a_holder_s_commit_ends_the_back_off_before_parking`, with the mutants `commit-leaves-the-back-off-before-parking` and `commit-wakes-no-hold-after-a-back-off`. The simulator's model has the rule.
