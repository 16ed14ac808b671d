# A paused lease missed an abandonment

**How it showed.** In seed 9720052, a lease's follow was told five seconds late that its channel had been abandoned.

**Cause.** The group was suspended with an unread message, so the follow waited for the suspension's end. The holder then committed that message. A commit woke follows only on a closed channel,
so this one never began to wait for the abandonment.

**Fix.** A paused group's commit on a channel that can be abandoned has the leader look at the leases' follows again. Other commits cost one more comparison.

**Test.** `streams::a_suspended_lease_that_commits_the_last_message_is_told_when_the_writer_falls_silent`, with the mutant `paused-lease-misses-an-abandonment`. The seed passes.
