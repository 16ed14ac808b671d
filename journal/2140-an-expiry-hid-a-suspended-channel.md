# An expiry on another branch hid a suspended channel

**How it showed.** An independent test of the fix of 2135 found it, with the case `an-expiry-after-a-restore-hides-a-suspended-channel`. The fix of 2117 had caused it.

**Cause.** A death on another branch counts only for a channel that has not changed since the branches parted. That was judged by `active_at`, which a suspension does not touch.

**Fix.** `Record::age` ends a life by four things: the last activity, the topic's settings, what is unread, and suspensions. The first three were covered. A record does not say when its suspension began, so a suspended channel counts as changed.

Leaving out only what was explicitly deleted was weighed. It needs a list of deaths in the cluster, which would keep erased names, and an erasure must cover what has expired too. On one branch, what has died is the backup's own state, so absence is enough there.

**Cost.** `cluster erase --archive` names a passed-over backup that has such a channel, even if it was suspended before the branches parted.

**Test.** `lineages::the_death_of_a_channel_says_nothing_of_a_backup_in_which_it_has_since_been_suspended`.
