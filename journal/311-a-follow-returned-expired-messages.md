# A follow returned messages that had expired

**How it showed.** In the case `follow-returns-expired-messages`, a reader went on from an earlier answer 12 s after its stream had
expired, and got the next message.

**Cause.** A follow with `goes_on` skips the round through the log if it has messages to give. It judged the record by the time of the
shard's last entry, and a quiet shard logs the time at doubling intervals of up to an hour. The same went for the end of `history`.
The shortcut had a second hole: a deposed leader took it too, and gave out messages whose deletion its successor had answered.

`read`, `inspect`, `list` and `extend` each wait for a new entry, so they judge by the present. A reattach does not, but it
delivers only unread messages, which never expire.

**Fix.** The shortcut is taken only if the leader has its lease, and the record would hold the same messages at the latest time that it can
be now. Any other follow waits for an entry, and the log decides.

**Tests.** `streams::a_follow_that_goes_on_in_a_quiet_shard_gets_no_message_that_has_expired` and
`streams::a_follow_that_goes_on_at_a_deposed_leader_gets_no_message_that_has_been_deleted`, each with a mutant.

**Cost.** A copy of the record for each such follow, and one entry when something has expired. A leader that has lost its majority no longer
serves these follows. Neither was measured.
