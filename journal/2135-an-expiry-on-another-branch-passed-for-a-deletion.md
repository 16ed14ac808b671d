# An expiry on another branch passed for a deletion

**How it showed.** An independent test of the fix of 2117, which had caused it, found it with the case `an-expiry-after-a-restore-hides-unread-messages`. A channel expired in a cluster that was restored from an earlier backup, and a restore of the later one then lacked its unread message.

**Cause.** A channel was judged by its birth alone, though what had died was an earlier state of it.

**Fix.** A fork also has the time up to which it shares a branch. A channel that was used since, or whose topic has changed since, is not judged.

**Cost.** `cluster erase --archive` names such a backup, even if the channel was in fact deleted.

**Test.** `lineages::the_death_of_a_channel_s_earlier_state_says_nothing_of_its_later_messages`.
